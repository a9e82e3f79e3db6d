package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.LinkState;
import org.netquorum.model.PathForecast;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.CommandForecast;

class CommandForecastTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 100 10", "b c 100 10", "a d 1000 50", "d c 1000 50");
  private final PathForecast forecast = new CommandForecast(cluster.getState());

  @BeforeEach
  void reserveFirstPath() {
    cluster.await(cluster.reserve(2, "first", "a", "c", 10));
    cluster.replicas.get(1).withholdsProposals = true;
  }

  private ByteString takeProposal() {
    cluster.advanceMillis(10);
    return cluster.withheldProposals.removeFirst();
  }

  private List<PathForecast.Path> predictPaths(ByteString command) {
    return forecast.predictPaths(cluster.getState().getLastIndex() + 1, command, _ -> true);
  }

  private void assertPredictionIsCommitted(String id) {
    ByteString command = takeProposal();
    PathForecast.Path path = predictPaths(command).getFirst();
    int[] labels =
        Arrays.stream(path.links()).map(link -> forecast.predictLabel(link, 0)).toArray();
    int followingLabel = forecast.predictLabel(path.links()[0], 1);

    cluster.commit(command);
    ReservationRecord record = cluster.getState().findRecord(id);
    assertArrayEquals(record.getCurrentPath().links(), path.links());
    assertArrayEquals(record.getCurrentPath().labels(), labels);
    assertEquals(record.createdIndex(), path.createdIndex());
    assertEquals(record.demand(), path.demand());
    assertEquals(followingLabel, forecast.predictLabel(path.links()[0], 0));
  }

  @Test
  void predictsANewReservation() {
    var _ = cluster.reserve(2, "second", "a", "c", 10);
    assertPredictionIsCommitted("second");
  }

  @Test
  void selectsPathsByTheLinksOfTheFirstCandidate() {
    var _ = cluster.reserve(2, "second", "a", "c", 10);
    ByteString command = takeProposal();
    assertEquals(1, forecast.predictPaths(9, command, link -> link == 2).size());
    assertEquals(List.of(), forecast.predictPaths(9, command, link -> link > 2));
  }

  @Test
  void restoredPathsConsumeLabelsButAreNotInstalledEarly() {
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    PathForecast.Path path = predictPaths(takeProposal()).getFirst();
    assertArrayEquals(new int[] {4, 6}, path.links());
    assertNull(path.demand());
  }

  @Test
  void predictsAResizeThatMoves() {
    var _ = cluster.resize("first", 500);
    assertPredictionIsCommitted("first");
  }

  @Test
  void predictsNoPathForAResizeInPlaceOrARelease() {
    var _ = cluster.resize("first", 20);
    ByteString resize = takeProposal();
    assertEquals(List.of(), predictPaths(resize));
    cluster.commit(resize);
    var _ = cluster.release("first");
    assertEquals(List.of(), predictPaths(takeProposal()));
  }
}
