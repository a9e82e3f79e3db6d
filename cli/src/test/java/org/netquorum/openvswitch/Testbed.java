package org.netquorum.openvswitch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.netquorum.operations.Prerequisites;

/**
 * A private system whose network namespaces are switches and hosts. For the kernel datapath it is a
 * virtual machine, so this machine needs no kernel module. {@code testbed.py} executes the calls.
 */
final class Testbed implements AutoCloseable {
  private static final Path HOME = Path.of(System.getProperty("netquorum.home"));
  private static final Path SCRIPTS = HOME.resolve("cli/src/test/resources/openvswitch");
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Process process;

  /**
   * The frames of one stream so far.
   *
   * @param receivedCounts by host; a host that received none is absent
   * @param modifiedCount the received frames that differ from the sent ones in any byte
   */
  record FrameCounts(int sentCount, Map<String, Integer> receivedCounts, int modifiedCount) {
    int getReceivedCount(String host) {
      return receivedCounts.getOrDefault(host, 0);
    }
  }

  /** Copies of one frame that a host sends until {@link #stop} or {@link #close}. */
  final class FrameStream implements AutoCloseable {
    private final int index;

    private FrameStream(int index) {
      this.index = index;
    }

    FrameCounts countFrames() {
      return MAPPER.convertValue(callMethod("count_frames", index), FrameCounts.class);
    }

    String describeLoss() {
      return callMethod("describe_loss", index).asText();
    }

    void stop() {
      callMethod("stop_stream", index);
    }

    @Override
    public void close() {
      stop();
    }
  }

  /** Skips the test without root or a program; fails it instead if {@code CI} is true. */
  Testbed(Datapath datapath, Path directory) throws IOException {
    Prerequisites.requireRoot("ethtool", "ip", "iperf3", "ovs-vswitchd", "python3", "tc");
    // The priority keeps other processes from delaying BFD and forwarding, as on a real switch.
    List<String> command =
        new ArrayList<>(List.of("nice", "-n", "-15", "setpriv", "--pdeathsig", "KILL"));
    if (datapath == Datapath.KERNEL) {
      Path kernelDirectory = HOME.resolve("build/kernel");
      Prerequisites.requireRoot("busybox", "cpio", "modprobe", "qemu-system-x86_64");
      Prerequisites.requireFile(kernelDirectory.resolve("vmlinuz"), ".ci/unpack-kernel");
      command.addAll(List.of(SCRIPTS + "/run-in-qemu", kernelDirectory.toString()));
    } else {
      command.addAll(List.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child"));
      command.addAll(List.of(Prerequisites.PYTHON, SCRIPTS + "/testbed.py"));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectError(directory.resolve("testbed.log").toFile())
            .start();
  }

  /** Runs a bash script in a namespace, which is created on first use, and returns its stdout. */
  String runScript(String namespace, String script) {
    return callMethod("run_script", namespace, script).asText();
  }

  /** Starts to count the frames that arrive on {@code eth0} of the namespace {@code host}. */
  void startCapture(String host) {
    callMethod("start_capture", host);
  }

  /** Lets the ports of the userspace datapath queue the frames of a stall of the host. */
  void enlargeSwitchBuffers() {
    callMethod("enlarge_switch_buffers");
  }

  FrameStream startStream(String host, byte[] frame, int framesPerSecond) {
    return startStream(host, frame, frame, framesPerSecond);
  }

  /** A received frame counts as modified unless it equals {@code expectedFrame}. */
  FrameStream startStream(String host, byte[] frame, byte[] expectedFrame, int framesPerSecond) {
    HexFormat hex = HexFormat.of();
    return new FrameStream(
        callMethod(
                "start_stream",
                host,
                hex.formatHex(frame),
                hex.formatHex(expectedFrame),
                framesPerSecond)
            .asInt());
  }

  /** Sends {@code flowCount} short UDP frames that differ in their source port. */
  void sendFlows(String host, int flowCount) {
    callMethod("send_flows", host, HexFormat.of().formatHex(Frames.createFrame()), flowCount);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private JsonNode callMethod(Object... request) {
    return assertTimeoutPreemptively(
        CALL_TIMEOUT,
        () -> {
          process
              .outputWriter(UTF_8)
              .append(MAPPER.writeValueAsString(request))
              .append('\n')
              .flush();
          String line = process.inputReader(UTF_8).readLine();
          assertNotNull(line, "the testbed has exited; see testbed.log and console.log");
          JsonNode reply = MAPPER.readTree(line);
          assertFalse(
              reply.has("error"), () -> List.of(request) + ": " + reply.get("error").asText());
          return reply.get("result");
        });
  }
}
