<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.lumen</groupId>
  <artifactId>lumen-parent</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>
  <name>Lumen</name>
  <description>A masterless key-value store for the latest reading of each smart meter.</description>

  <licenses>
    <license><name>Apache-2.0</name><url>https://www.apache.org/licenses/LICENSE-2.0.txt</url></license>
  </licenses>

  <modules>
    <module>lumen-core</module>
    <module>lumen-client</module>
    <module>lumen-kafka</module>
    <module>lumen-server</module>
    <module>lumen-cli</module>
    <module>lumen-tests</module>
    <module>lumen-kafka-tests</module>
    <module>lumen-experiments</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- Not "release": under it, lint cannot mute javac's warning about the direct I/O option. -->
    <maven.compiler.source>25</maven.compiler.source>
    <maven.compiler.target>25</maven.compiler.target>
    <!-- Tests run with the JVM options of every Lumen process. -->
    <argLine>"@${project.basedir}/../lumen-cli/src/main/resources/jvm/common.options"</argLine>
    <!-- One test JVM for every four cores: a multi-process test runs several nodes. scripts/test gives unit tests more. -->
    <forkCount>0.25C</forkCount>
    <!-- Lint only the files whose path contains this regular expression. -->
    <lint.files>java</lint.files>
    <!-- A strict run stops at the first file with a warning; false lists them all. -->
    <lint.strict>true</lint.strict>
    <lint.options>-Xplugin:ErrorProne -XepExcludedPaths:(?!.*(${lint.files})).* -Xep:InlineMeSuggester:OFF -Xep:InlineFormatString:OFF -Xep:MissingSummary:OFF -Xep:EnumOrdinal:OFF -Xep:UnnamedVariable:OFF -Xep:AnnotateFormatMethod:OFF -Xep:CanonicalDuration:OFF -Xep:ArrayRecordComponent:OFF</lint.options>
    <errorprone.version>2.50.0</errorprone.version>
    <kafka.version>4.3.1</kafka.version>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-bom</artifactId><version>1.10.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-bom</artifactId><version>2.0.20</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>5.14.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId><version>1.9.3</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-assembly-plugin</artifactId><version>3.8.0</version></plugin>
        <plugin><artifactId>maven-clean-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <version>3.16.0</version>
          <configuration>
            <compilerArgs><arg>-XDignore.symbol.file</arg><arg>-Xlint:-options</arg></compilerArgs>
          </configuration>
        </plugin>
        <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.11.0</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.2.0</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
        <plugin><artifactId>maven-javadoc-plugin</artifactId><version>3.12.0</version></plugin>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin><artifactId>maven-shade-plugin</artifactId><version>3.6.1</version></plugin>
        <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version></plugin>
        <plugin><groupId>org.codehaus.mojo</groupId><artifactId>exec-maven-plugin</artifactId><version>3.6.4</version></plugin>
        <plugin><groupId>org.codehaus.mojo</groupId><artifactId>flatten-maven-plugin</artifactId><version>1.7.3</version></plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <!-- Multi-process tests are named *IT. -->
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
          <!-- A JVM keeps its FreePorts reservations until it exits, so one JVM for all classes could exhaust the range. -->
          <reuseForks>false</reuseForks>
          <systemPropertyVariables>
            <lumen.checkout>${project.basedir}/..</lumen.checkout>
            <lumen.version>${project.version}</lumen.version>
            <maven.home>${maven.home}</maven.home>
            <maven.local.repository>${settings.localRepository}</maven.local.repository>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution>
        </executions>
      </plugin>
      <!-- Run by scripts/format. -->
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <inherited>false</inherited>
        <configuration>
          <java>
            <includes><include>lumen-*/src/*/java/**/*.java</include><include>lumen-experiments/peers/**/src/**/*.java</include><include>lumen-experiments/races/drivers/*.java</include></includes>
            <googleJavaFormat><version>1.36.1</version></googleJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Maven runs on an older JDK: compile and test with an installed JDK 25. -->
    <profile>
      <id>toolchain</id>
      <activation><jdk>(,25)</jdk></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <executions>
              <execution>
                <id>require-jdk</id>
                <inherited>false</inherited>
                <phase>validate</phase>
                <goals><goal>exec</goal></goals>
                <configuration><executable>${project.basedir}/bin/find-jdk</executable></configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-toolchains-plugin</artifactId>
            <version>3.3.0</version>
            <executions>
              <execution>
                <phase>initialize</phase>
                <goals><goal>select-jdk-toolchain</goal></goals>
                <configuration><version>[25,)</version></configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- Lint runs in the verify phase, so that a finding never stops a build or a test run. -->
    <profile>
      <id>lint</id>
      <activation><property><name>!lint.skip</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <executions>
              <execution>
                <id>check-format</id>
                <inherited>false</inherited>
                <phase>verify</phase>
                <goals><goal>exec</goal></goals>
                <configuration>
                  <executable>${project.basedir}/scripts/format</executable>
                  <arguments><argument>--check</argument><argument>${lint.files}</argument></arguments>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-clean-plugin</artifactId>
            <executions>
              <execution>
                <!-- Otherwise the compiler would skip files that an earlier lint.files excluded. -->
                <id>discard-lint-output</id>
                <phase>post-integration-test</phase>
                <goals><goal>clean</goal></goals>
                <configuration>
                  <excludeDefaultDirectories>true</excludeDefaultDirectories>
                  <filesets><fileset><directory>${project.build.directory}/lint</directory></fileset></filesets>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <executions>
              <execution>
                <id>lint-sources</id>
                <phase>verify</phase>
                <!-- The compile goal would replace the module's jar with its output directory. -->
                <goals><goal>testCompile</goal></goals>
                <configuration>
                  <compileSourceRoots><root>${project.build.sourceDirectory}</root></compileSourceRoots>
                  <outputDirectory>${project.build.directory}/lint/classes</outputDirectory>
                  <fork>true</fork>
                  <failOnWarning>${lint.strict}</failOnWarning>
                  <annotationProcessorPaths>
                    <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>${errorprone.version}</version></path>
                    <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
                  </annotationProcessorPaths>
                  <compilerArgs combine.children="append">
                    <arg>-J-XX:VMOptionsFile=${project.basedir}/../scripts/error-prone.options</arg>
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>-Xmaxwarns</arg>
                    <arg>1000</arg>
                    <arg>${lint.options} -XepOpt:NullAway:AnnotatedPackages=io.lumen -XepOpt:NullAway:ExcludedFieldAnnotations=picocli.CommandLine.Option,picocli.CommandLine.Parameters,picocli.CommandLine.Mixin,picocli.CommandLine.Spec,picocli.CommandLine.ParentCommand</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>lint-tests</id>
                <phase>verify</phase>
                <goals><goal>testCompile</goal></goals>
                <configuration>
                  <outputDirectory>${project.build.directory}/lint/test-classes</outputDirectory>
                  <fork>true</fork>
                  <failOnWarning>${lint.strict}</failOnWarning>
                  <annotationProcessorPaths>
                    <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>${errorprone.version}</version></path>
                  </annotationProcessorPaths>
                  <compilerArgs combine.children="append">
                    <arg>-J-XX:VMOptionsFile=${project.basedir}/../scripts/error-prone.options</arg>
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>${lint.options}</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- The build that scripts/lint runs. With its own directory, it can run beside the tests. -->
    <profile>
      <id>lint-only</id>
      <build>
        <directory>${project.basedir}/target/lint-only</directory>
        <defaultGoal>clean:clean@discard-lint-output test-compile compiler:testCompile@lint-sources compiler:testCompile@lint-tests</defaultGoal>
      </build>
    </profile>

    <!-- The build that bin/lumen runs: only the jars. -->
    <profile>
      <id>launcher</id>
      <activation><property><name>launcher</name></property></activation>
      <properties><maven.test.skip>true</maven.test.skip></properties>
    </profile>
  </profiles>
</project>
