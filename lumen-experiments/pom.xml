<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>lumen-experiments</artifactId>

  <dependencies>
    <!-- Direct and first, so that their versions of shared libraries win over Kafka's. -->
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-tests</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-kafka-tests</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version><classifier>linux64</classifier></dependency>
    <dependency><groupId>redis.clients</groupId><artifactId>jedis</artifactId><version>8.0.2</version></dependency>
  </dependencies>
</project>
