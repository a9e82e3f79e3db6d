package org.netquorum.operations;

class Release010CompatibilityTest extends CompatibilityContract {
  Release010CompatibilityTest() {
    super("0.1.0");
  }
}
