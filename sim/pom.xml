<?xml version="1.0" ?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridfold</groupId>
    <artifactId>gridfold</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>gridfold-sim</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.gridfold</groupId>
      <artifactId>gridfold-server</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <!-- It runs the tests against the planted bugs. -->
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-console</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Simulated time does not depend on how busy the machine is. -->
          <forkCount>0.4C</forkCount>
          <!-- The collector would otherwise trade tens of gigabytes for a little time. -->
          <argLine>${vector.module} --enable-native-access=ALL-UNNAMED -XX:GCTimeRatio=3</argLine>
          <systemPropertyVariables>
            <slf4j.provider>io.gridfold.sim.world.TraceLogs</slf4j.provider>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
