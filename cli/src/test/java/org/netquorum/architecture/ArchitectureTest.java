package org.netquorum.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.netquorum");
  private static final String[] CORE =
      getPackages("consensus", "quorum", "routing", "model", "inventory", "runtime");
  private static final String[] PROTOCOLS =
      getPackages("reservation", "ownership", "view", "policy", "southbound", "migration");

  private static String[] getPackages(String... names) {
    return Arrays.stream(names).map(name -> "org.netquorum." + name + "..").toArray(String[]::new);
  }

  @Test
  void componentsHaveNoCycles() {
    slices().matching("org.netquorum.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** Treats each subpackage, and its parent, as a package of its own. */
  @Test
  void packagesHaveNoCycles() {
    slices().matching("org.netquorum.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreDoesNotDependOnTheProtocolsAboveIt() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(PROTOCOLS)
        .check(CLASSES);
  }

  @Test
  void protocolClassesUseNoIoAndNoSystemClock() {
    for (String[] packages : List.of(CORE, PROTOCOLS)) {
      noClasses()
          .that()
          .resideInAnyPackage(packages)
          .and()
          .resideOutsideOfPackage("..southbound.openflow..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              "io.netty..",
              "java.net..",
              "java.nio.file..",
              "java.nio.channels..",
              "org.netquorum.server..",
              "org.netquorum.storage..",
              "org.netquorum.transport..")
          .orShould()
          .callMethod(System.class, "nanoTime")
          .orShould()
          .callMethod(System.class, "currentTimeMillis")
          .check(CLASSES);
    }
  }

  @Test
  void emulatorBenchmarkAndCheckerSeeNoControllerState() {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages("emulator", "bench", "checker", "history"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            getPackages(
                "server",
                "reservation",
                "ownership",
                "view",
                "policy",
                "southbound",
                "consensus",
                "storage",
                "routing"))
        .check(CLASSES);
  }
}
