package org.netquorum.switchmodel;

import java.util.ArrayList;
import java.util.List;

/**
 * Expires rules as Open vSwitch does: only at the end of a revalidation round. A switch has a timer
 * only while it has a rule with a timeout.
 */
final class RuleTimeouts {
  private static final int REASON_IDLE_TIMEOUT = 0;
  private static final int REASON_HARD_TIMEOUT = 1;

  /** Open vSwitch's {@code max-revalidator}: the period of the rounds without a change. */
  private static final long IDLE_PERIOD_MICROS = 500_000;

  private static final long NO_TIMER = Long.MAX_VALUE;

  private final SwitchModel model;
  private final List<FlowRule> rules = new ArrayList<>(0);
  private long timerMicros = NO_TIMER;

  RuleTimeouts(SwitchModel model) {
    this.model = model;
  }

  void addRule(FlowRule rule) {
    if (rule.idleTimeoutSeconds != 0 || rule.hardTimeoutSeconds != 0) {
      rules.add(rule);
    }
  }

  void clear() {
    rules.clear();
  }

  /** Must follow each change that may start a round. */
  void updateTimer(long nowMicros) {
    long dueMicros = Math.min(model.cache.getRoundEndMicros(), nowMicros + IDLE_PERIOD_MICROS);
    if (!rules.isEmpty() && dueMicros < timerMicros) {
      timerMicros = dueMicros;
      model.host.schedule(dueMicros - nowMicros, () -> onTimer(dueMicros));
    }
  }

  private void onTimer(long dueMicros) {
    if (dueMicros != timerMicros) {
      return;
    }
    timerMicros = NO_TIMER;
    long nowMicros = model.completeRounds();
    expireRules(model.cache.getLastRoundEndMicros());
    if (!model.cache.isRoundRunning()
        && model.cache.getLastRoundEndMicros() <= nowMicros - IDLE_PERIOD_MICROS) {
      model.revalidate(_ -> {}, nowMicros);
    }
    updateTimer(nowMicros);
  }

  private void expireRules(long roundEndMicros) {
    for (FlowRule rule : List.copyOf(rules)) {
      if (rule.isRemoved || rule.addedMicros >= roundEndMicros) {
        continue;
      }
      if (hasExpired(rule.addedMicros, rule.hardTimeoutSeconds, roundEndMicros)) {
        model.removeRule(rule, REASON_HARD_TIMEOUT);
      } else if (hasExpired(rule.usedMicros, rule.idleTimeoutSeconds, roundEndMicros)) {
        model.removeRule(rule, REASON_IDLE_TIMEOUT);
      }
    }
    rules.removeIf(rule -> rule.isRemoved);
  }

  private static boolean hasExpired(long startMicros, int timeoutSeconds, long nowMicros) {
    return timeoutSeconds != 0 && nowMicros > startMicros + timeoutSeconds * 1_000_000L;
  }
}
