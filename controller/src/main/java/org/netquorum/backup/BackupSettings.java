package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.netquorum.config.SharedSettings;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.MeterBurst;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredSettings;

/**
 * Stores the settings in the header of a backup's snapshot. Release 0.4.0 ignores them there, so a
 * backup has them at every cluster version.
 */
public final class BackupSettings {
  private BackupSettings() {}

  public static SnapshotHeader encodeSettings(SharedSettings settings) {
    SnapshotHeader.Builder header = SnapshotHeader.newBuilder();
    if (!settings.equals(SharedSettings.DEFAULT)) {
      header
          .getSettingsBuilder()
          .setWriteBudgetMs(settings.writeBudgetMillis())
          .setMeterBurstMs(settings.meterBurst().millis())
          .setMeterMinBurstKbit(settings.meterBurst().minKilobits())
          .setFlowCacheLagMs(settings.flowCacheLag().millis())
          .setHandoffTable(settings.handoffTable().number());
    }
    return header.build();
  }

  static SharedSettings decodeSettings(ByteString snapshot) throws IOException {
    SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(snapshot.newInput());
    if (!header.hasSettings()) {
      return SharedSettings.DEFAULT;
    }
    StoredSettings stored = header.getSettings();
    return new SharedSettings(
        stored.getWriteBudgetMs(),
        new MeterBurst(stored.getMeterBurstMs(), stored.getMeterMinBurstKbit()),
        new FlowCacheLag(stored.getFlowCacheLagMs()),
        new HandoffTable(stored.getHandoffTable()));
  }
}
