<?xml version="1.0" encoding="UTF-8"?>
<!-- The contents of cli/target/netquorum-VERSION.tar.gz. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <files>
    <file>
      <source>../bin/netquorum</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../distribution/netquorum-controller.service</source>
      <outputDirectory>systemd</outputDirectory>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>CHANGELOG.md</include>
        <include>README.md</include>
        <include>bin/find-jdk.sh</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <!-- The manual links to these; DeploymentIT checks that none is missing. -->
        <include>bench/src/main/protobuf/history.proto</include>
        <include>benchmarks/reference/phases.json</include>
        <include>emulator/src/main/protobuf/emulator.proto</include>
        <include>journal/**</include>
        <include>known-issues/**</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>../api/src/main/protobuf</directory>
      <outputDirectory>protobuf</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
  </dependencySets>
</assembly>
