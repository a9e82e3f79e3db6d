package org.netquorum.model;

/** A controller of the cluster. Users see {@code id} 7 as {@code "c7"}. */
public record Member(
    int id, String region, String host, int peerPort, int apiPort, int openflowPort) {
  /** Ids are in the range 1 to {@code MAX_ID}; 0 means no controller. */
  public static final int MAX_ID = 255;

  public static String formatId(int id) {
    return id == 0 ? "" : "c" + id;
  }

  /** Parses {@code "c7"}; throws {@link IllegalArgumentException} for any other form. */
  public static int parseId(String name) {
    int id = name.matches("c[1-9][0-9]{0,2}") ? Integer.parseInt(name.substring(1)) : 0;
    if (id == 0 || id > MAX_ID) {
      throw new IllegalArgumentException(
          "controller id \"" + name + "\" must be in the range c1 to c" + MAX_ID);
    }
    return id;
  }
}
