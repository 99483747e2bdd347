<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>lumen-cli</artifactId>

  <dependencies>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
  </dependencies>
</project>
