package org.netquorum.operations;

class Release020CompatibilityTest extends CompatibilityContract {
  Release020CompatibilityTest() {
    super("0.2.0");
  }
}
