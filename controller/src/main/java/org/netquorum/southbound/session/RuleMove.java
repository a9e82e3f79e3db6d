package org.netquorum.southbound.session;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.netquorum.api.ApiException;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Reason;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.foreign.MovePlan;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteForeignRule;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.RuleRelocation;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.TableReferences;
import org.netquorum.southbound.rules.ForeignRuleAudit;
import org.netquorum.southbound.rules.RuleTable;

/**
 * Executes one {@link MovePlan} on a fenced connection. It keeps no state elsewhere: every prefix
 * of a plan forwards correctly, and the next move completes it.
 */
public final class RuleMove {
  private static final int BATCH_RULE_COUNT = 256;
  private static final int MAX_FOREIGN_RULE_COUNT = 100_000;
  private static final int MAX_LISTED_REASON_COUNT = 5;
  private static final long STATIC_RULE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final SwitchChannel channel;
  private final RuleTable table;
  private final ForeignRuleAudit audit;
  private final boolean isDryRun;
  private final List<FlowRule> listedRules = new ArrayList<>();
  private final List<SwitchMessage.Group> groups = new ArrayList<>();
  private final IntSet commandXids = new IntOpenHashSet();
  private final CompletableFuture<MoveForeignRulesResponse> result = new CompletableFuture<>();
  private boolean hasStaticRules;

  public RuleMove(
      Scheduler scheduler,
      SwitchChannel channel,
      RuleTable table,
      ForeignRuleAudit audit,
      boolean isDryRun) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.table = table;
    this.audit = audit;
    this.isDryRun = isDryRun;
  }

  /** The result completes on the switch thread, and lacks the switch's id. */
  public CompletableFuture<MoveForeignRulesResponse> start() {
    listRules(this::listGroups);
    return result;
  }

  /** Ends the move if {@code error} answers one of its commands. */
  public void onError(int xid, SwitchMessage.ErrorReply error) {
    if (commandXids.contains(xid)) {
      interrupt("the switch refused a rule with " + error);
    }
  }

  /** Sends no further command. */
  public void interrupt(String cause) {
    fail(
        Reason.OUTCOME_UNKNOWN,
        "the move is incomplete, since " + cause + "; all rules still forward, so repeat the move");
  }

  private void listRules(Runnable nextStep) {
    listedRules.clear();
    channel.sendRequest(Request.RULES, message -> onListingPart(message, nextStep));
  }

  private void onListingPart(SwitchMessage message, Runnable nextStep) {
    if (result.isDone()) {
      return;
    }
    if (!(message instanceof SwitchMessage.Rules part)) {
      failListing(
          Reason.OVERLOADED, "the switch answered the request for its rules with " + message);
      return;
    }
    part.rules().stream()
        .filter(rule -> !rule.isOwn() || rule.createdRevision() == 0)
        .forEach(listedRules::add);
    // A move adds at most two entry rules per rule.
    if (listedRules.size() > (hasStaticRules ? 3 : 1) * MAX_FOREIGN_RULE_COUNT) {
      failListing(
          Reason.INVALID_ARGUMENT,
          "the switch has more than " + MAX_FOREIGN_RULE_COUNT + " rules of other writers");
    } else if (part.last()) {
      nextStep.run();
    }
  }

  private void failListing(Reason reason, String cause) {
    if (hasStaticRules) {
      interrupt(cause);
    } else {
      fail(reason, cause);
    }
  }

  private void listGroups() {
    if (listedRules.stream().anyMatch(rule -> TableReferences.ofRule(rule).usesGroup())) {
      channel.sendRequest(Request.GROUP_DESCRIPTIONS, this::onGroupsPart);
    } else {
      executePlan();
    }
  }

  private void onGroupsPart(SwitchMessage message) {
    if (result.isDone()) {
      return;
    }
    if (!(message instanceof SwitchMessage.Groups part)) {
      fail(
          Reason.INVALID_ARGUMENT,
          "the switch answered the request for its groups with " + message);
      return;
    }
    groups.addAll(part.groups());
    if (groups.size() > MAX_FOREIGN_RULE_COUNT) {
      fail(
          Reason.INVALID_ARGUMENT,
          "the switch has more than " + MAX_FOREIGN_RULE_COUNT + " groups");
    } else if (part.last()) {
      executePlan();
    }
  }

  private void refuseMove(List<String> reasons) {
    int listedCount = Math.min(reasons.size(), MAX_LISTED_REASON_COUNT);
    fail(
        Reason.INVALID_ARGUMENT,
        "no rule was moved: "
            + String.join("; ", reasons.subList(0, listedCount))
            + (reasons.size() > listedCount
                ? "; and " + (reasons.size() - listedCount) + " more"
                : ""));
  }

  private void executePlan() {
    MovePlan plan =
        MovePlan.create(
            channel.getPipeline(),
            listedRules,
            groups,
            audit::isLinkPort,
            table.addsLabelFilters());
    if (!plan.refusalReasons().isEmpty()) {
      refuseMove(plan.refusalReasons());
    } else if (isDryRun || plan.originals().isEmpty()) {
      audit.setListedRules(listedRules);
      complete(plan);
    } else {
      addRules(plan.copies(), () -> addRules(plan.entryRules(), () -> writeStaticRules(plan)));
    }
  }

  private void writeStaticRules(MovePlan plan) {
    audit.setListedRules(plan.applyAdditions(listedRules));
    scheduler.schedule(
        STATIC_RULE_TIMEOUT_NANOS,
        () -> {
          if (!hasStaticRules) {
            interrupt("the switch has not accepted the handoff rule");
          }
        });
    table.runAfterStaticRules(() -> {
      hasStaticRules = true;
      sendBatches(
          splitRules(plan.originals()),
          /* isDeletion= */ true,
          () -> listRules(() -> verifyDeletions(plan)));
    });
  }

  /**
   * The deletion of a rule whose match the switch lists inexactly has no effect, and its copy
   * matches other packets. Nothing shows that earlier, so the originals then return.
   */
  private void verifyDeletions(MovePlan plan) {
    audit.setListedRules(listedRules);
    Set<FlowRule> listed = new HashSet<>(listedRules);
    List<FlowRule> remainingRules = plan.originals().stream().filter(listed::contains).toList();
    if (remainingRules.isEmpty()) {
      complete(plan);
      return;
    }
    addRules(
        plan.originals().reversed().stream().filter(rule -> !listed.contains(rule)).toList(),
        () ->
            sendBatches(
                splitRules(
                    remainingRules.stream()
                        .map(rule -> RuleRelocation.createCopy(channel.getPipeline(), rule))
                        .toList()),
                /* isDeletion= */ true,
                () ->
                    fail(
                        Reason.OUTCOME_UNKNOWN,
                        "the move is incomplete: %s; the originals are back in table 0, and copies of the others remain in the handoff table; move or delete that rule yourself, and repeat the move"
                            .formatted(
                                MovePlan.describeRemainingRule(remainingRules.getFirst())))));
  }

  private void addRules(List<FlowRule> rules, Runnable nextStep) {
    sendBatches(splitRules(rules), /* isDeletion= */ false, nextStep);
  }

  private static Iterator<List<FlowRule>> splitRules(List<FlowRule> rules) {
    return Lists.partition(rules, BATCH_RULE_COUNT).iterator();
  }

  private void sendBatches(
      Iterator<List<FlowRule>> batches, boolean isDeletion, Runnable nextStep) {
    if (result.isDone()) {
      return;
    }
    if (!batches.hasNext()) {
      nextStep.run();
      return;
    }
    commandXids.clear();
    List<FlowRule> batch = batches.next();
    int priority = batch.getFirst().priority();
    for (FlowRule rule : batch) {
      // A switch may reorder the commands between two barriers.
      if (rule.table() == 0 && rule.priority() != priority) {
        channel.sendRequest(Request.BARRIER, _ -> {});
        priority = rule.priority();
      }
      ControllerMessage command =
          isDeletion ? new DeleteForeignRule(rule.getKey(), rule.cookie()) : new AddRule(rule);
      commandXids.add(channel.send(command));
    }
    channel.sendRequest(Request.BARRIER, _ -> sendBatches(batches, isDeletion, nextStep));
  }

  private void complete(MovePlan plan) {
    result.complete(
        MoveForeignRulesResponse.newBuilder()
            .setHandoffTable(channel.getPipeline().handoffTable())
            .setRuleCount(plan.originals().size())
            .build());
  }

  private void fail(Reason reason, String message) {
    result.completeExceptionally(new ApiException(reason, message));
  }
}
