package org.netquorum.operations;

class Release040CompatibilityTest extends CompatibilityContract {
  Release040CompatibilityTest() {
    super("0.4.0");
  }
}
