package org.netquorum.config;

import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.MeterBurst;

/**
 * The values of a {@link ControllerConfig} that depend on neither the host nor the member count.
 * Added and restored controllers inherit them.
 */
public record SharedSettings(
    int writeBudgetMillis,
    MeterBurst meterBurst,
    FlowCacheLag flowCacheLag,
    HandoffTable handoffTable) {
  public static final SharedSettings DEFAULT =
      new SharedSettings(
          ConfigFile.DEFAULT_WRITE_BUDGET_MILLIS,
          MeterBurst.DEFAULT,
          FlowCacheLag.DEFAULT,
          HandoffTable.DEFAULT);

  public static SharedSettings from(ControllerConfig config) {
    return new SharedSettings(
        config.writeBudgetMillis(),
        config.meterBurst(),
        config.flowCacheLag(),
        config.handoffTable());
  }
}
