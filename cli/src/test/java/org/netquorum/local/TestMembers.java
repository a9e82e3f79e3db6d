package org.netquorum.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.init.ClusterDescription;
import org.netquorum.model.Member;

/** Creates the members of clusters that tests start without {@link LocalCluster}. */
public final class TestMembers {
  /** Open until the JVM exits, so that no other cluster takes the port of a stopped controller. */
  private static final List<PortBlock> BLOCKS = new ArrayList<>();

  private TestMembers() {}

  public static synchronized List<Member> createMembers(int count, String region)
      throws IOException {
    BLOCKS.add(new PortBlock(3 * count, List.of()));
    PortBlock ports = BLOCKS.getLast();
    return IntStream.rangeClosed(1, count)
        .mapToObj(id ->
            new Member(
                id, region, "127.0.0.1", ports.takePort(), ports.takePort(), ports.takePort()))
        .toList();
  }

  /** Returns the input of {@code init} for {@code members}. */
  public static ClusterDescription describeCluster(List<Member> members) {
    return new ClusterDescription(
        members.stream()
            .map(member ->
                new ClusterDescription.Host(
                    member.host(),
                    member.region(),
                    member.peerPort(),
                    member.apiPort(),
                    member.openflowPort()))
            .toList());
  }
}
