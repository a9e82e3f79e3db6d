package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import java.util.List;

/** The extension actions of Open vSwitch that the pipeline uses. */
final class NiciraActions {
  /** {@code push:vlan_tci}. */
  static final Action SAVE_TAG = parseAction("ffff001800002320001b0000000008020010000000000000");

  /** {@code set_field:0->vlan_tci}, which removes all tags. */
  static final Action REMOVE_TAGS = new Action.SetField(MatchField.of(0x00000802, 0, -1));

  /** {@code pop:vlan_tci}. */
  static final Action RESTORE_TAG = parseAction("ffff001800002320001c0000000008020010000000000000");

  /**
   * {@code clone(decap())}. Open vSwitch merges header changes until an action needs the packet, so
   * a removal and a restoration would cancel out. This action needs the packet and has no effect.
   */
  static final Action FLUSH_CHANGES =
      parseAction("ffff002000002320002a000000000000" + "ffff001000002320002f00000000fffe");

  /** {@code load:0->in_port}, after which the output may be the port of arrival. */
  static final Action CLEAR_IN_PORT =
      parseAction("ffff0018000023200007000f000000020000000000000000");

  static final List<Action> ALL =
      List.of(SAVE_TAG, REMOVE_TAGS, RESTORE_TAG, FLUSH_CHANGES, CLEAR_IN_PORT);

  private NiciraActions() {}

  /** Returns the constant that equals {@code action}, if any, so that listed rules share it. */
  static Action intern(Action action) {
    int index = ALL.indexOf(action);
    return index < 0 ? action : ALL.get(index);
  }

  private static Action parseAction(String hex) {
    return new Action.Opaque(ByteString.fromHex(hex));
  }
}
