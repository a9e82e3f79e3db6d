package org.netquorum.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.local.FaultInjector.Fault;

/** The steps of a faults file, and the selection of their controllers. */
final class FaultSchedule {
  record Step(long atMicros, Fault fault, JsonNode targets) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<ControllerEntry> controllers;
  private final RandomGenerator random;
  private final Map<String, List<String>> groups = new HashMap<>();

  private FaultSchedule(List<ControllerEntry> controllers, long seed) {
    this.controllers = controllers;
    random = new SplittableRandom(seed);
  }

  /** Reads and validates {@code file}; null gives an empty schedule. */
  static FaultSchedule read(@Nullable Path file, List<ControllerEntry> controllers, long seed)
      throws IOException {
    FaultSchedule schedule = new FaultSchedule(controllers, seed);
    if (file == null) {
      return schedule;
    }
    try {
      JsonNode list = new ObjectMapper().readTree(Files.readAllBytes(file));
      if (!list.isArray()) {
        throw new IllegalArgumentException("expected a JSON list of faults");
      }
      list.forEach(node -> schedule.steps.add(parseStep(node)));
      schedule.steps.sort(Comparator.comparingLong(Step::atMicros));
      // A dry run finds invalid targets before any fault is injected.
      schedule.steps.forEach(step -> schedule.selectTargets(step, () -> ""));
      schedule.groups.clear();
      return schedule;
    } catch (JsonProcessingException failure) {
      throw new IOException(
          file + ":" + failure.getLocation().getLineNr() + ": " + failure.getOriginalMessage(),
          failure);
    } catch (IllegalArgumentException failure) {
      throw new IOException(file + ": " + failure.getMessage(), failure);
    }
  }

  private static Step parseStep(JsonNode node) {
    if (!node.path("at_ms").isNumber() || node.path("at_ms").asDouble() < 0) {
      throw new IllegalArgumentException("at_ms must be a non-negative number in " + node);
    }
    List<String> names = Arrays.stream(Fault.values()).map(FaultSchedule::getLabel).toList();
    int index = names.indexOf(node.path("fault").asText());
    if (index < 0) {
      throw new IllegalArgumentException("fault must be one of " + names + " in " + node);
    }
    return new Step(
        Math.round(node.path("at_ms").asDouble() * 1000),
        Fault.values()[index],
        node.path("targets"));
  }

  static String getLabel(Fault fault) {
    return fault.name().toLowerCase(Locale.ROOT);
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Returns the controllers of the step; the first use of a group selects them. */
  List<String> selectTargets(Step step, Supplier<String> leader) {
    JsonNode targets = step.targets();
    String group = targets.path("group").asText("");
    List<String> selected = groups.get(group);
    if (selected != null) {
      return selected;
    }
    if (step.fault() == Fault.HEAL && group.isEmpty()) {
      return List.of();
    }
    List<ControllerEntry> candidates = new ArrayList<>(controllers);
    if (targets.hasNonNull("excludes_group")) {
      List<String> excluded = groups.get(targets.get("excludes_group").asText());
      if (excluded == null) {
        throw new IllegalArgumentException("excludes_group names no earlier group in " + targets);
      }
      candidates.removeIf(controller -> excluded.contains(controller.id()));
    }
    Collections.shuffle(candidates, random);
    if (targets.hasNonNull("region")) {
      candidates.removeIf(
          controller -> !controller.region().equals(targets.get("region").asText()));
    }
    orderCandidates(candidates, targets, leader);
    int count =
        targets
            .path("count")
            .asInt(targets.has("region") || targets.has("regions") ? candidates.size() : 0);
    if (count < 1 || count > candidates.size()) {
      throw new IllegalArgumentException(
          "targets %s need an earlier group, a region, or a count from 1 to the %d matching controllers"
              .formatted(targets, candidates.size()));
    }
    selected = candidates.stream().limit(count).map(ControllerEntry::id).toList();
    if (!group.isEmpty()) {
      groups.put(group, selected);
    }
    return selected;
  }

  private static void orderCandidates(
      List<ControllerEntry> candidates, JsonNode targets, Supplier<String> leader) {
    switch (targets.path("pick").asText("random")) {
      case "random" -> {}
      case "includes_leader" -> {
        String leaderId = leader.get();
        candidates.sort(Comparator.comparing(controller -> !controller.id().equals(leaderId)));
      }
      case "regions" -> {
        // Whole regions in the listed order, and the rest of the count from the next one.
        List<String> regions = targets.path("regions").valueStream().map(JsonNode::asText).toList();
        candidates.removeIf(controller -> !regions.contains(controller.region()));
        candidates.sort(
            Comparator.comparingInt(controller -> regions.indexOf(controller.region())));
      }
      default ->
          throw new IllegalArgumentException(
              "pick must be random, includes_leader or regions in " + targets);
    }
  }
}
