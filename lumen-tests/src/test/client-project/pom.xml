<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project, which PackagingIT builds outside the checkout. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>client-project</artifactId>
  <version>1</version>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>25</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency><groupId>io.lumen</groupId><artifactId>lumen-client</artifactId><version>${lumen.version}</version></dependency>
  </dependencies>

  <!-- The test's local repository starts empty. It is filled from the developer's, which stays unchanged. -->
  <repositories>
    <repository><id>cached</id><url>${cached.repository}</url><releases><checksumPolicy>ignore</checksumPolicy></releases></repository>
  </repositories>
  <pluginRepositories>
    <pluginRepository><id>cached</id><url>${cached.repository}</url><releases><checksumPolicy>ignore</checksumPolicy></releases></pluginRepository>
  </pluginRepositories>

  <build>
    <plugins>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <configuration>
          <executable>${java.home}/bin/java</executable>
          <arguments>
            <argument>--enable-native-access=ALL-UNNAMED</argument>
            <argument>-classpath</argument>
            <classpath/>
            <argument>example.WriteAndRead</argument>
            <argument>${lumen.seed}</argument>
          </arguments>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
