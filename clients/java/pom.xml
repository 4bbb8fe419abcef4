<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.tallyhoe</groupId>
  <artifactId>verdict-client</artifactId>
  <version>0.1.0</version>
  <description>Seats, pools, carts and the feed of a Verdict cluster, through its proxy</description>
  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.10.1</version> <!-- Maven 3.8's default knows no modules -->
      </plugin>
    </plugins>
  </build>
</project>
