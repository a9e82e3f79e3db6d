package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Evaluates the alert rules with the rule tester of Prometheus. */
class AlertRulesTest {
  /** Each series has one sample per minute. The job "other" is no cluster. */
  private static final String SCENARIOS =
      """
      rule_files: [alerts.yml]
      tests:
        - interval: 1m
          input_series:
            - {series: 'up{job="east", instance="c1"}', values: '1x4 0x30'}
            - {series: 'netquorum_ready{job="east", instance="c1"}', values: '1x4 stale'}
            - {series: 'up{job="east", instance="c2"}', values: '1x9 0x25'}
            - {series: 'netquorum_ready{job="east", instance="c2"}', values: '1x9 stale'}
            - {series: 'up{job="west", instance="c1"}', values: '1x19 0x15'}
            - {series: 'netquorum_ready{job="west", instance="c1"}', values: '1x19 stale'}
            - {series: 'up{job="other", instance="host"}', values: '0x35'}
          promql_expr_test:
            - {expr: 'ALERTS{severity="critical"}', eval_time: 9m, exp_samples: []}
            - expr: 'count by (job) (ALERTS{severity="critical", alertstate="firing"})'
              eval_time: 12m
              exp_samples: [{labels: '{job="east"}', value: 1}]
            - expr: 'count(ALERTS{severity="critical", alertstate="firing"})'
              eval_time: 30m
              exp_samples: [{labels: '{}', value: 1}]
      """;

  @Test
  void criticalAlertFiresOnlyWhenNoControllerOfAClusterAnswers(@TempDir Path directory)
      throws Exception {
    Path program = Prerequisites.requireProgram("promtool");
    Files.copy(
        Path.of(System.getProperty("netquorum.home"), "distribution/alerts.yml"),
        directory.resolve("alerts.yml"));
    Path scenarios = Files.writeString(directory.resolve("scenarios.yml"), SCENARIOS);
    Process process =
        new ProcessBuilder(program.toString(), "test", "rules", scenarios.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
