<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>lumen-kafka</artifactId>

  <properties>
    <!-- Connect workers and producers run this module on Java 17. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

  <dependencies>
    <!-- The plugin archive has the shaded client in place of these two. -->
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-client</artifactId><version>${project.version}</version><classifier>unshaded</classifier><scope>provided</scope></dependency>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-core</artifactId><version>${project.version}</version><scope>provided</scope></dependency>
    <!-- A Connect worker has these, and with them Jackson and SLF4J. -->
    <dependency><groupId>org.apache.kafka</groupId><artifactId>connect-api</artifactId><version>${kafka.version}</version><scope>provided</scope></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>connect-json</artifactId><version>${kafka.version}</version><scope>provided</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifest><addDefaultImplementationEntries>true</addDefaultImplementationEntries></manifest></archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>src/assembly/plugin.xml</descriptor></descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
