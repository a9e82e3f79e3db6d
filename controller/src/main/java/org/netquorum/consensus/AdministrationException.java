package org.netquorum.consensus;

import org.netquorum.api.Reason;

/** A request to {@link LogAdministration} was refused, or its outcome is unknown. */
public final class AdministrationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  public AdministrationException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
