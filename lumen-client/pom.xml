<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.lumen</groupId><artifactId>lumen-parent</artifactId><version>0.4.0</version></parent>
  <artifactId>lumen-client</artifactId>

  <properties>
    <!-- Applications run this module on Java 17. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
    <!-- The types that keep their names in the jar, and have Javadoc. -->
    <api.client.types>AdminClient|AuthenticationException|ChangePage|ClientOptions|ClientStatistics|ClusterChangedException|CutoffInfo|CutoffView|KeyResult|Location|LumenClient|LumenException|Reading|RecordList|RecoveredException|RequestStatistics|ScanPage|SilenceEvent|SilentCount|SilentKey</api.client.types>
    <api.types>io/lumen/(client/(${api.client.types})|network/Address|protocol/KeyVersion|protocol/Outcome|ring/CutoffSchedule|ring/Member|ring/PartitionRange|security/Credentials)</api.types>
    <!-- This module's package-private classes, which must stay in the package of those types. -->
    <api.helper.types>io/lumen/client/(Backpressure|BatchEncoder|BatchKeyIndex|BatchSplitter|ClientEventLoop|ClientPlatform|ClientWorker|KeyRanges|LifeCycleCalls|ParallelScan|ReadingStream|RequestSubmitter|RoleTracker|SharedThreads|SilenceWatch|StatisticsRecorder|UnstartedParts|WorkerCount|WorkerPool|WorkerScope|WorkerThread)</api.helper.types>
    <sources.directory>${project.build.directory}/sources</sources.directory>
  </properties>

  <!-- Optional, so that applications inherit none: the jar contains what it needs. -->
  <dependencies>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-core</artifactId><version>${project.version}</version><optional>true</optional></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><optional>true</optional></dependency>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><optional>true</optional></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <!-- Otherwise a second build would shade the first one's shaded jar. -->
            <id>default-jar</id>
            <configuration><forceCreation>true</forceCreation></configuration>
          </execution>
          <execution>
            <!-- For the modules of this build, which have lumen-core and Netty on their class path. -->
            <id>unshaded-jar</id>
            <goals><goal>jar</goal></goals>
            <configuration>
              <classifier>unshaded</classifier>
              <outputDirectory>${project.build.directory}/unshaded</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>distribution</id>
      <activation><property><name>!launcher</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <executions>
              <execution>
                <goals><goal>shade</goal></goals>
                <configuration>
                  <createDependencyReducedPom>false</createDependencyReducedPom>
                  <artifactSet><excludes><exclude>org.jspecify:jspecify</exclude></excludes></artifactSet>
                  <relocations>
                    <relocation>
                      <pattern>io.lumen.</pattern>
                      <shadedPattern>io.lumen.internal.</shadedPattern>
                      <excludes><exclude>%regex[(${api.types}|${api.helper.types})(\$\w+)*]</exclude></excludes>
                    </relocation>
                    <relocation><pattern>com.dynatrace.</pattern><shadedPattern>io.lumen.internal.com.dynatrace.</shadedPattern></relocation>
                    <relocation><pattern>org.HdrHistogram.</pattern><shadedPattern>io.lumen.internal.org.HdrHistogram.</shadedPattern></relocation>
                    <relocation><pattern>io.netty.</pattern><shadedPattern>io.lumen.internal.io.netty.</shadedPattern></relocation>
                    <!-- Netty derives the names of its native libraries from its package prefix. -->
                    <relocation><pattern>META-INF/native/libnetty</pattern><shadedPattern>META-INF/native/libio_lumen_internal_netty</shadedPattern></relocation>
                  </relocations>
                  <transformers>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                      <manifestEntries><Manifest-Version>1.0</Manifest-Version><Automatic-Module-Name>io.lumen.client</Automatic-Module-Name></manifestEntries>
                    </transformer>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer"><resource>META-INF/LICENSE.txt</resource></transformer>
                  </transformers>
                  <filters>
                    <filter>
                      <artifact>*:*</artifact>
                      <!-- These describe the jars as they were before relocation. -->
                      <excludes>
                        <exclude>META-INF/INDEX.LIST</exclude>
                        <exclude>META-INF/MANIFEST.MF</exclude>
                        <exclude>META-INF/io.netty.versions.properties</exclude>
                        <exclude>META-INF/native-image/**</exclude>
                        <exclude>META-INF/services/**</exclude>
                        <exclude>META-INF/versions/**</exclude>
                        <exclude>module-info.class</exclude>
                      </excludes>
                    </filter>
                  </filters>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <!-- The published POM has no parent, so the jar can be installed by itself. -->
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>flatten-maven-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>flatten</goal></goals>
                <configuration>
                  <outputDirectory>${project.build.directory}</outputDirectory>
                  <flattenedPomFilename>${project.build.finalName}.pom</flattenedPomFilename>
                  <pomElements><dependencies>remove</dependencies></pomElements>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-resources-plugin</artifactId>
            <executions>
              <execution>
                <id>collect-sources</id>
                <phase>prepare-package</phase>
                <goals><goal>copy-resources</goal></goals>
                <configuration>
                  <outputDirectory>${sources.directory}</outputDirectory>
                  <resources>
                    <resource><directory>src/main/java</directory></resource>
                    <resource><directory>../lumen-core/src/main/java</directory></resource>
                  </resources>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <executions>
              <execution>
                <id>sources-jar</id>
                <goals><goal>jar</goal></goals>
                <configuration><classesDirectory>${sources.directory}</classesDirectory><classifier>sources</classifier></configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <configuration>
              <doclint>none</doclint>
              <quiet>true</quiet>
              <detectOfflineLinks>false</detectOfflineLinks>
              <sourcepath>${sources.directory}</sourcepath>
              <sourceFileIncludes><include>%regex[${api.types}.java]</include></sourceFileIncludes>
            </configuration>
            <executions><execution><goals><goal>jar</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
