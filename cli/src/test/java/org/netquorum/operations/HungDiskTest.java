package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.local.FaultInjector.Fault;

class HungDiskTest extends ClusterUnderLoad {
  /** A preloaded library that blocks every sync while the file named by HANG_FILE exists. */
  private static final String LIBRARY_SOURCE =
      """
      #include <stdlib.h>
      #include <sys/syscall.h>
      #include <unistd.h>

      static int sync_file(long call_number, int descriptor) {
        while (access(getenv("HANG_FILE"), F_OK) == 0) usleep(10000);
        return syscall(call_number, descriptor);
      }

      int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
      int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
      """;

  @Test
  void leaderWithAHungDiskLosesItsRolesAndRejoinsLater() throws Exception {
    Prerequisites.requireRoot("gcc");
    Path library = compileLibrary();
    for (String id : TestCluster.CONTROLLERS) {
      cluster.injectFault(Fault.KILL, id);
      cluster.startController(
          id, List.of("env", "LD_PRELOAD=" + library, "HANG_FILE=" + getHangFile(id)));
    }
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    String hungId = waitUntil(() -> cluster.client.getStatus().getLeader(), id -> !id.isEmpty());

    Files.createFile(getHangFile(hungId));
    waitUntil(
        cluster.connect(hungId)::getStatus,
        status -> !status.getReady() && !List.of("", hungId).contains(status.getLeader()));
    waitUntil(
        () -> TestCluster.listOwners(cluster.client).values(),
        owners -> owners.stream().noneMatch(owner -> owner.getController().equals(hungId)));
    load.waitForWrites();
    assertFalse(cluster.connect(hungId).getStatus().getReady());

    Files.delete(getHangFile(hungId));
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    assertRecovered(hungId);
  }

  private Path getHangFile(String id) {
    return directory.resolve(id + ".hang");
  }

  private Path compileLibrary() throws Exception {
    Path source = Files.writeString(directory.resolve("hang.c"), LIBRARY_SOURCE);
    Path library = directory.resolve("hang.so");
    Process compiler =
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString())
            .redirectErrorStream(true)
            .start();
    String output = compiler.inputReader().readAllAsString();
    assertEquals(0, compiler.waitFor(), output);
    return library;
  }
}
