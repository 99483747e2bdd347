<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>lumen-tests</artifactId>

  <dependencies>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>net.bytebuddy</groupId><artifactId>byte-buddy-agent</artifactId><version>1.17.8</version></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId><version>4.4.0</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.commonmark</groupId><artifactId>commonmark</artifactId><version>0.33.0</version><scope>test</scope></dependency>
    <dependency><groupId>redis.clients</groupId><artifactId>jedis</artifactId><version>8.0.2</version><scope>test</scope></dependency>
    <dependency><groupId>io.lettuce</groupId><artifactId>lettuce-core</artifactId><version>7.9.0.RELEASE</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Mutation tests redefine classes. scripts/test runs one of these JVMs for each 4 GiB of memory. -->
          <argLine>${argLine} -XX:+EnableDynamicAgentLoading -Xmx4g</argLine>
          <!-- Simulated nodes would log millions of state changes. -->
          <systemPropertyVariables><org.slf4j.simpleLogger.defaultLogLevel>off</org.slf4j.simpleLogger.defaultLogLevel></systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- Tests start hundreds of nodes, and assert no speed. -->
          <environmentVariables><LUMEN_WARM_UP>0</LUMEN_WARM_UP></environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
