package org.netquorum.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The JVM options of a local cluster's processes, sized for their share of the machine. */
record JavaOptions(List<String> controller, List<String> emulator) {
  static final String FILE_NAME = "java-options.json";

  /** Below this size, a cluster favors fast start-up on few cores over peak throughput. */
  private static final int SMALL_SWITCH_COUNT = 100;

  /**
   * Enables thread priorities in every process, and keeps the highest Java priorities at nice 0.
   * Lowering needs no privilege, but the JVM would warn that it may.
   */
  private static final List<String> PRIORITY_OPTIONS =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          "-XX:-PrintWarnings",
          "-XX:JavaPriority9_To_OSPriority=0",
          "-XX:JavaPriority10_To_OSPriority=0");

  /** {@code NETQUORUM_JAVA_OPTIONS} comes last, so it overrides the computed options. */
  static JavaOptions compute(int controllerCount, int emulatorCount, int switchCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<String> overrides =
        Arrays.stream(System.getenv().getOrDefault("NETQUORUM_JAVA_OPTIONS", "").split("\\s+"))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> common =
        new ArrayList<>(
            List.of(
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "-XX:+UseTransparentHugePages",
                "-Dio.netty.leakDetection.level=disabled",
                "-Xlog:aot*=off,cds*=off"));
    common.addAll(selectCompilerOptions(coreCount, controllerCount, switchCount));
    common.addAll(PRIORITY_OPTIONS);
    List<String> controllerOptions = new ArrayList<>(common);
    controllerOptions.add("-XX:JavaPriority" + ThreadPriorities.LOW_PRIORITY + "_To_OSPriority=8");
    // At most 3,500 probes/s per core, which is a quarter of its time (journal/host-load.md).
    controllerOptions.add(
        "-Dnetquorum.probeExtensionMillis="
            + Math.clamp(switchCount * 1000L / (3500L * coreCount) - 120, 0, 140));

    // A maximum heap costs only address space until it is used. The initial heap avoids full
    // collections while the state grows, and the young generation's size bounds the pauses. A full
    // collection outlasts the failure detector, so the heaps take up to half of the memory.
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int controllerMebibytes =
        Math.clamp(
            memoryMebibytes / 2 / controllerCount, 160 + switchCount / 64, 160 + switchCount / 24);
    int emulatorMebibytes = 128 + switchCount / 256 + switchCount / emulatorCount / 10;
    List<String> emulatorOptions = new ArrayList<>(common);
    emulatorOptions.add("-XX:CompilerThreadPriority=" + ThreadPriorities.COMPILER_NICE_VALUE);
    // Nearly all that an emulator allocates survives as rules, so copying a young generation would
    // delay its echo replies by hundreds of milliseconds (journal/emulator.md).
    Heap emulatorHeap = new Heap(switchCount >= SMALL_SWITCH_COUNT, emulatorMebibytes);
    return new JavaOptions(
        combineOptions(
            controllerOptions,
            Math.max(2, coreCount / controllerCount),
            new Heap(false, controllerMebibytes),
            overrides),
        combineOptions(emulatorOptions, 2, emulatorHeap, overrides));
  }

  /**
   * With fewer than four cores per controller, the optimizing compilers would take a third of the
   * machine for minutes. Less inlining costs a fraction of that and keeps most of the gain
   * (journal/one-machine-throughput.md).
   */
  private static List<String> selectCompilerOptions(
      int coreCount, int controllerCount, int switchCount) {
    if (coreCount >= (switchCount < SMALL_SWITCH_COUNT ? 2 : 4) * controllerCount) {
      return List.of();
    }
    if (2 * coreCount < controllerCount || switchCount < SMALL_SWITCH_COUNT) {
      // The default code cache of this mode is small enough to trigger full collections.
      return List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m");
    }
    return List.of(
        "-XX:MaxInlineLevel=4",
        "-XX:FreqInlineSize=70",
        "-XX:MaxInlineSize=25",
        "-XX:InlineSmallCode=600",
        "-XX:LoopOptsCount=5",
        "-XX:LoopUnrollLimit=0",
        "-XX:-DoEscapeAnalysis",
        "-XX:-UseSuperWord",
        "-XX:Tier3DelayOn=2",
        "-XX:Tier3DelayOff=1");
  }

  /** Returns the command that runs {@code mainClass} from the build of the current process. */
  static List<String> createCommand(
      List<String> options, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache="))
        .forEach(command::add);
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }

  private static List<String> combineOptions(
      List<String> common, int coreCount, Heap heap, List<String> overrides) {
    List<String> options = new ArrayList<>(common);
    options.add("-XX:ActiveProcessorCount=" + coreCount);
    boolean hasDefaultCollector =
        overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"));
    if (hasDefaultCollector) {
      options.add(heap.concurrent ? "-XX:+UseZGC" : "-XX:+UseSerialGC");
    }
    if (overrides.stream().noneMatch(option -> option.startsWith("-Xm"))) {
      // The maximum sets the limit on reservations, whose rules the emulator must hold too. Only
      // the
      // default collectors are configured to leave it unused.
      int minLimitMebibytes = hasDefaultCollector ? 16_384 : 2048;
      options.add("-Xmx" + Math.max(minLimitMebibytes, 4 * heap.mebibytes) + "m");
      options.addAll(
          heap.concurrent
              ? List.of("-XX:SoftMaxHeapSize=" + heap.mebibytes + "m")
              : List.of(
                  "-Xms" + heap.mebibytes + "m",
                  "-Xmn" + (15 + heap.mebibytes * 5 / 32) + "m",
                  // A new leader's copy of the state would otherwise be moved twice, in pauses.
                  "-XX:PretenureSizeThreshold=256k",
                  "-XX:+AlwaysPreTouch",
                  "-XX:MaxTenuringThreshold=1"));
    }
    options.addAll(overrides);
    return options;
  }

  /** The expected size of a heap, and whether it is collected concurrently. */
  private record Heap(boolean concurrent, int mebibytes) {}
}
