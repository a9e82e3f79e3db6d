package org.netquorum.init;

import static org.netquorum.config.JsonFiles.requireField;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.Addresses;
import org.netquorum.model.Member;

/** The file that an operator gives to {@code init}. Controllers are numbered in list order. */
public record ClusterDescription(List<Host> controllers) {
  private static final int DEFAULT_PEER_PORT = 7400;
  private static final int DEFAULT_API_PORT = 7500;
  private static final int DEFAULT_OPENFLOW_PORT = 6653;

  /** One controller; {@code host} is the address at which peers, switches and clients reach it. */
  public record Host(
      String host,
      String region,
      @Nullable Integer peerPort,
      @Nullable Integer apiPort,
      @Nullable Integer openflowPort) {
    public Host {
      Addresses.validateHost("host", host);
      if (host.contains("_") || host.endsWith(".") || host.startsWith("[")) {
        throw new IllegalArgumentException(
            "host \""
                + host
                + "\" must have no underscore, final dot or brackets, since URLs and certificates name it");
      }
      requireField("region", region);
      Addresses.validatePort("peer_port", peerPort);
      Addresses.validatePort("api_port", apiPort);
      Addresses.validatePort("openflow_port", openflowPort);
    }
  }

  public ClusterDescription {
    requireField("controllers", controllers)
        .forEach(controller -> requireField("each element of controllers", controller));
  }

  /**
   * Returns {@code existing} followed by the described controllers. A default port is increased by
   * the number of earlier controllers on the same host.
   */
  public List<Member> appendMembers(List<Member> existing) {
    List<Member> members = new ArrayList<>(existing);
    for (Host host : controllers) {
      int offset = (int) members.stream().filter(other -> other.host().equals(host.host())).count();
      members.add(
          new Member(
              members.stream().mapToInt(Member::id).max().orElse(0) + 1,
              host.region(),
              host.host(),
              Objects.requireNonNullElse(host.peerPort(), DEFAULT_PEER_PORT + offset),
              Objects.requireNonNullElse(host.apiPort(), DEFAULT_API_PORT + offset),
              Objects.requireNonNullElse(host.openflowPort(), DEFAULT_OPENFLOW_PORT + offset)));
    }
    return members;
  }
}
