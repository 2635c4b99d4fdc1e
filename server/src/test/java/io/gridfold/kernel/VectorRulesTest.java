package io.gridfold.kernel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The vector forms keep the rules of {@link Species}. It reads their bytecode, since what a
 * compiler makes of it differs from run to run.
 */
@ParameterizedClass
@ValueSource(
    classes = {
      VectorPackedKernels.class,
      VectorPlaneKernels.class,
      VectorRegionKernels.class,
      VectorRowKernels.class
    })
class VectorRulesTest {
  private static final String API = "jdk/incubator/vector/";

  private final ClassModel model;

  VectorRulesTest(Class<?> form) throws IOException {
    try (var bytes = form.getResourceAsStream(form.getSimpleName() + ".class")) {
      model = ClassFile.of().parse(bytes.readAllBytes());
    }
  }

  @Test
  void onlyConstantSpeciesAreKeptInFields() {
    for (var field : model.fields()) {
      String name = field.fieldName().stringValue();
      String type = field.fieldType().stringValue();
      assertTrue(field.flags().has(AccessFlag.STATIC) && field.flags().has(AccessFlag.FINAL), name);
      assertTrue(!type.contains(API) || type.equals("L" + API + "VectorSpecies;"), name);
    }
  }

  @Test
  void noVectorSpeciesOrOperatorIsPassedToAMethodOrReturned() {
    for (MethodModel method : model.methods()) {
      assertFalse(
          method.methodType().stringValue().contains(API), method.methodName().stringValue());
    }
  }

  @Test
  void withinALoopOnlyALoopsTestPassesOverTheUseOfAVector() {
    var faults = new ArrayList<String>();
    int uses = 0;
    for (MethodModel method : model.methods()) {
      var code = new Code(method.findAttribute(Attributes.code()).orElseThrow());
      uses += code.uses.size();
      for (Jump jump : code.jumps) {
        if (code.isBranchWithinALoop(jump)) {
          code.uses.stream()
              .filter(use -> jump.from < use.at && use.at < jump.to)
              .forEach(use -> faults.add(method.methodName() + ": " + use.variable));
        }
      }
    }
    assertTrue(uses > 0, "the class names no variable that holds a vector");
    assertEquals(List.of(), faults);
  }

  /** These count in bytes from the start of a method. */
  private record Jump(int from, int to) {}

  private record Use(int at, String variable) {}

  /** A method's jumps, and where it reads a variable that holds a vector or a mask. */
  private static final class Code {
    final List<Jump> jumps = new ArrayList<>();
    final List<Use> uses = new ArrayList<>();

    Code(CodeAttribute code) {
      var vectors =
          code.elementStream()
              .filter(LocalVariable.class::isInstance)
              .map(LocalVariable.class::cast)
              .filter(variable -> variable.type().stringValue().contains(API))
              .toList();
      int at = 0;
      for (CodeElement element : code) {
        if (element instanceof BranchInstruction branch) {
          jumps.add(new Jump(at, code.labelToBci(branch.target())));
        } else if (element instanceof LoadInstruction load) {
          for (LocalVariable vector : vectors) {
            if (vector.slot() == load.slot()
                && code.labelToBci(vector.startScope()) <= at
                && at < code.labelToBci(vector.endScope())) {
              uses.add(new Use(at, vector.name().stringValue()));
            }
          }
        }
        at += element instanceof Instruction instruction ? instruction.sizeInBytes() : 0;
      }
    }

    /** A loop ends in a jump back, and its test leads past that. */
    boolean isBranchWithinALoop(Jump jump) {
      return jumps.stream()
          .filter(back -> back.to <= jump.from && jump.from < back.from)
          .map(Jump::from)
          .min(Integer::compare)
          .filter(end -> jump.to <= end)
          .isPresent();
    }
  }
}
