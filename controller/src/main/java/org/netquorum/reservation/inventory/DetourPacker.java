package org.netquorum.reservation.inventory;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.admission.RestorationSimulator.Move;
import org.netquorum.reservation.admission.RestorationSimulator.Result;
import org.netquorum.reservation.admission.RestorationSimulator.RouteSource;

/**
 * Tries to fit the detours that one greedy pass could not: in <em>rounds</em>, each of which starts
 * when the previous one is confirmed and has freed its second meters and old paths, and in other
 * orders. Exact packing is NP-hard, so a failure proves nothing.
 *
 * <p>All rounds but the last precede the change, so they must also apply to the old inventory.
 */
final class DetourPacker {
  /** The headroom of a table lets a sixteenth of its paths move in each round. */
  private static final int MAX_ROUND_COUNT = 32;

  private static final int MAX_ORDER_COUNT = 4;

  /** Each order repeats all searches, so more records get only the first. */
  private static final int MAX_REORDERED_COUNT = 20_000;

  /**
   * @param simulator has the state after all moves
   * @param firstRoundCount the number of the first moves of {@code result} that need no
   *     confirmation before them
   */
  record Packing(RestorationSimulator simulator, Result result, int firstRoundCount) {}

  private final RestorationSimulator unchanged;
  private final RestorationSimulator initial;
  private final Supplier<RouteSource> createRoutes;
  private final int maxRoundCount;

  /**
   * {@code unchanged} has the state before the change. {@code initial} has applied the change and
   * no move. Both stay so.
   */
  DetourPacker(
      RestorationSimulator unchanged,
      RestorationSimulator initial,
      Supplier<RouteSource> createRoutes,
      boolean mayUseRounds) {
    this.unchanged = unchanged;
    this.initial = initial;
    this.createRoutes = createRoutes;
    maxRoundCount = mayUseRounds ? MAX_ROUND_COUNT : 1;
  }

  /** Returns a packing in which all {@code records} move, or else that of their given order. */
  Packing packDetours(List<ReservationRecord> records) {
    Packing first = packInOrder(records);
    Packing packing = first;
    List<ReservationRecord> order = new ArrayList<>(records);
    for (int orderCount = 1; !packing.result().downRecords().isEmpty(); orderCount++) {
      IntSet downSlots = new IntOpenHashSet();
      packing.result().downRecords().forEach(record -> downSlots.add(record.slot()));
      // No order helps a record that has failed as the first.
      if (orderCount == MAX_ORDER_COUNT
          || order.size() > MAX_REORDERED_COUNT
          || downSlots.contains(order.getFirst().slot())) {
        return first;
      }
      order.sort(Comparator.comparing(record -> !downSlots.contains(record.slot())));
      packing = packInOrder(order);
    }
    return packing;
  }

  private Packing packInOrder(List<ReservationRecord> records) {
    RestorationSimulator simulator = initial.copy();
    RestorationSimulator beforeChange = unchanged.copy();
    RouteSource routes = createRoutes.get();
    Result round = simulator.restoreRecords(records, routes);
    int firstRoundCount = round.moves().size();
    List<Move> moves = new ArrayList<>(round.moves());
    for (int roundCount = 1;
        roundCount < maxRoundCount
            && !round.moves().isEmpty()
            && !round.downRecords().isEmpty()
            && beforeChange.tryMoves(round.moves());
        roundCount++) {
      // If the next round moves nothing, the change is decided with this one unconfirmed.
      RestorationSimulator confirmed = simulator.copy();
      for (Move move : round.moves()) {
        confirmed.confirmRecord(move.record().slot());
        beforeChange.confirmRecord(move.record().slot());
      }
      round = confirmed.restoreRecords(round.downRecords(), routes);
      if (!round.moves().isEmpty()) {
        simulator = confirmed;
      }
      moves.addAll(round.moves());
    }
    return new Packing(simulator, new Result(moves, round.downRecords()), firstRoundCount);
  }
}
