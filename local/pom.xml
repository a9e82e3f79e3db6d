<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.netquorum</groupId>
    <artifactId>netquorum-parent</artifactId>
    <version>0.4.1-SNAPSHOT</version>
  </parent>
  <artifactId>netquorum-local</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.netquorum</groupId>
      <artifactId>netquorum-emulator</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
