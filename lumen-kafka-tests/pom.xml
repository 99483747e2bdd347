<?xml version="1.0" encoding="UTF-8"?>
<!-- Apart from lumen-tests, to keep Kafka's server jars off the class path of its node processes. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>lumen-kafka-tests</artifactId>

  <dependencies>
    <!-- Direct and first, so that their versions of shared libraries win over Kafka's. -->
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-kafka</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>connect-runtime</artifactId><version>${kafka.version}</version></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>${kafka.version}</version><scope>runtime</scope></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId><version>4.4.0</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <!-- Shares two sources of lumen-tests. With a dependency, the two modules could not run concurrently. -->
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.build.testSourceDirectory}</root>
                <root>${project.basedir}/../lumen-tests/src/test/java</root>
              </compileSourceRoots>
              <testIncludes>
                <include>io/lumen/kafka/testing/*.java</include>
                <include>io/lumen/cli/CommandResult.java</include>
                <include>io/lumen/faults/BackgroundLoad.java</include>
              </testIncludes>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <environmentVariables><LUMEN_WARM_UP>0</LUMEN_WARM_UP></environmentVariables>
          <systemPropertyVariables><org.slf4j.simpleLogger.log.org.apache.kafka>error</org.slf4j.simpleLogger.log.org.apache.kafka></systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
