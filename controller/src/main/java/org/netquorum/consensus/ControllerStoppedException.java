package org.netquorum.consensus;

/**
 * Thrown on the consensus thread to end a process that was replaced, is on the wrong side of a
 * fork, or does not support the cluster version.
 */
public final class ControllerStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ControllerStoppedException(String message) {
    super(message, null, false, false);
  }
}
