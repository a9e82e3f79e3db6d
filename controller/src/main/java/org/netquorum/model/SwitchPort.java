package org.netquorum.model;

/** A port as its switch describes it; {@code speedMbps} is 0 if the switch states no speed. */
public record SwitchPort(int number, PortState state, int speedMbps) {
  /** OFPP_LOCAL, which the API calls port 0. */
  public static final int LOCAL_NUMBER = 0xfffffffe;
}
