<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.netquorum</groupId>
    <artifactId>netquorum-parent</artifactId>
    <version>0.4.1-SNAPSHOT</version>
  </parent>
  <artifactId>netquorum-topologyfile</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.netquorum</groupId>
      <artifactId>netquorum-controller</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-text</artifactId>
      <version>1.15.0</version>
    </dependency>
    <dependency>
      <groupId>org.jgrapht</groupId>
      <artifactId>jgrapht-core</artifactId>
      <version>1.5.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
