<?xml version="1.0" ?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridfold</groupId>
    <artifactId>gridfold</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>gridfold-client</artifactId>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <!-- The client needs no vector module, and the compiler takes no empty argument. -->
    <vector.module>--add-modules=java.net.http</vector.module>
  </properties>
  <dependencies>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
