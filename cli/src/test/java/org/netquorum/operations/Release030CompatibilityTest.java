package org.netquorum.operations;

class Release030CompatibilityTest extends CompatibilityContract {
  Release030CompatibilityTest() {
    super("0.3.0");
  }
}
