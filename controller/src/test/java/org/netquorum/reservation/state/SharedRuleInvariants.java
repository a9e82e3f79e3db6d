package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

/** Checks the shared rules of a state against its records, without the reference counts. */
public final class SharedRuleInvariants {
  private SharedRuleInvariants() {}

  /** Asserts that each path's labels lead along its links, and that every rule has a user. */
  public static void assertExactRules(ReplicaState state) {
    Set<LabelRule> referencedRules = new HashSet<>();
    try (Stream<ReservationRecord> records = state.store.copyRecords()) {
      records.forEach(record -> {
        for (Leg leg : record.legs()) {
          LabelRule.Deliver service = LabelRule.Deliver.of(record.demand(), leg.role());
          if (leg.sharesEgress() && record.phase() != ReservationRecord.Phase.RELEASED) {
            int egress =
                leg.role().isReverse() ? record.demand().source() : record.demand().destination();
            for (LabelRule.Action action : List.of(new LabelRule.Pop(), service)) {
              referencedRules.add(
                  state
                      .getSharedRules()
                      .findRule(egress, state.getSharedRules().findLabel(egress, action)));
            }
          }
          for (PathVersion path : leg.paths()) {
            if (path.segments() != null) {
              List<LabelRule> rules = tracePath(state, path, service);
              assertEquals(
                  rules, path.listRules(state.getInventory(), state.getSharedRules(), service));
              referencedRules.addAll(rules);
            }
          }
        }
      });
    }
    Set<LabelRule> storedRules = new HashSet<>();
    for (int switchIndex = 0; switchIndex < state.getInventory().getSwitchCount(); switchIndex++) {
      state.getSharedRules().forEachRule(switchIndex, storedRules::add);
    }
    assertEquals(referencedRules, storedRules);
    assertEquals(storedRules.size(), state.getSharedRules().getRuleCount());
    for (LabelRule rule : storedRules) {
      assertEquals(
          rule.label(), state.getSharedRules().findLabel(rule.switchIndex(), rule.action()));
    }
  }

  private static List<LabelRule> tracePath(
      ReplicaState state, PathVersion path, LabelRule.Deliver service) {
    Inventory inventory = state.getInventory();
    List<LabelRule> rules = new ArrayList<>();
    int[] stack = path.getPushedLabels();
    for (int hop = 0, depth = 0; ; ) {
      LabelRule rule =
          state.getSharedRules().findRule(inventory.getTarget(path.links()[hop]), stack[depth]);
      rules.add(rule);
      switch (rule.action()) {
        case LabelRule.Pop _ -> depth++;
        case LabelRule.Swap swap -> {
          assertEquals(path.links()[++hop], swap.outLink());
          stack[depth] = swap.nextLabel();
        }
        case LabelRule.Deliver deliver -> {
          assertEquals(service, deliver);
          assertEquals(path.links().length - 1, hop);
          assertEquals(stack.length - 1, depth);
          return rules;
        }
      }
    }
  }
}
