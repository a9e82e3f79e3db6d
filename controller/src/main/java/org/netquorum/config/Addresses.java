package org.netquorum.config;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;

/** Validates and classifies host addresses without name resolution. */
public final class Addresses {
  private Addresses() {}

  /** Returns the address if {@code host} is an IP literal, otherwise null. */
  public static @Nullable InetAddress parseLiteral(String host) {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  public static boolean isLoopback(String host) {
    InetAddress address = parseLiteral(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }

  /** Throws {@link IllegalArgumentException} unless {@code host} is an IP literal or a DNS name. */
  public static void validateHost(String field, @Nullable String host) {
    String value = JsonFiles.requireField(field, host);
    if (parseLiteral(value) == null && !value.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,252}")) {
      throw new IllegalArgumentException(
          field + " \"" + value + "\" must be an IP address or a host name, without a port");
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code port} is absent or a TCP port. */
  public static void validatePort(String field, @Nullable Integer port) {
    if (port != null && (port < 1 || port > 65535)) {
      throw new IllegalArgumentException(field + " " + port + " must be in the range 1 to 65535");
    }
  }

  /** Throws {@link IllegalArgumentException} if two members share an id, or a host and port. */
  public static void validateDistinct(List<Member> members) {
    Set<Integer> ids = new HashSet<>();
    Map<String, String> memberByAddress = new HashMap<>();
    for (Member member : members) {
      String name = Member.formatId(member.id());
      if (!ids.add(member.id())) {
        throw new IllegalArgumentException("controller id " + name + " is repeated");
      }
      for (int port : new int[] {member.peerPort(), member.apiPort(), member.openflowPort()}) {
        String address = member.host() + ":" + port;
        String other = memberByAddress.put(address, name);
        if (other != null) {
          throw new IllegalArgumentException(
              "address " + address + " of " + name + " is already used by " + other);
        }
      }
    }
  }
}
