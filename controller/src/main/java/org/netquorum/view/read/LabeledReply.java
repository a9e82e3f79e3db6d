package org.netquorum.view.read;

import org.netquorum.inventory.Inventory;

/** A reply that takes its links from a scope, and its ages and session token from a label. */
public abstract class LabeledReply implements ViewReply {
  protected final ViewScope scope;
  protected final ReplyLabel label;

  protected LabeledReply(ViewScope scope, ReplyLabel label) {
    this.scope = scope;
    this.label = label;
  }

  @Override
  public Inventory getInventory() {
    return scope.inventory();
  }

  @Override
  public double checkAgeMillis() {
    return label.checkAgeMillis();
  }

  @Override
  public double getInventoryAgeMillis() {
    return label.getInventoryAgeMillis();
  }

  @Override
  public String getSessionToken() {
    return label.sessionToken();
  }
}
