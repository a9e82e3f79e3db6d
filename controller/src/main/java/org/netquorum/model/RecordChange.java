package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/**
 * The change of one slot. The object and its encoded records are reused after the listener returns;
 * decoded records may be kept. Every replica sees every change, so a listener tests the encoded
 * records and decodes only those that concern it.
 */
public final class RecordChange {
  private DecisionCause cause = DecisionCause.UNKNOWN;
  private int slot;
  private @Nullable EncodedRecord before;
  private @Nullable EncodedRecord after;
  private @Nullable ReservationRecord decodedBefore;
  private @Nullable ReservationRecord decodedAfter;

  /** Replaces the content, and returns this object. */
  public RecordChange reset(
      int slot, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    this.slot = slot;
    this.before = before;
    this.after = after;
    decodedBefore = null;
    decodedAfter = null;
    return this;
  }

  /** Sets the cause of the following changes. */
  public void setCause(DecisionCause cause) {
    this.cause = cause;
  }

  public DecisionCause getCause() {
    return cause;
  }

  public int getSlot() {
    return slot;
  }

  /** Returns null for a new record. */
  public @Nullable EncodedRecord getBefore() {
    return before;
  }

  /** Returns null for a removed record. */
  public @Nullable EncodedRecord getAfter() {
    return after;
  }

  /** Decodes {@link #getBefore}, once for all listeners. */
  public @Nullable ReservationRecord decodeBefore() {
    if (decodedBefore == null && before != null) {
      decodedBefore = before.decode();
    }
    return decodedBefore;
  }

  /** Decodes {@link #getAfter}, once for all listeners. */
  public @Nullable ReservationRecord decodeAfter() {
    if (decodedAfter == null && after != null) {
      decodedAfter = after.decode();
    }
    return decodedAfter;
  }
}
