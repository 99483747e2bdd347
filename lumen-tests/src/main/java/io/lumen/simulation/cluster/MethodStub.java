package io.lumen.simulation.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.UnmodifiableClassException;
import java.util.List;
import java.util.function.Consumer;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;

/** Replaces the body of one method in the running JVM, until it is closed. */
public final class MethodStub implements AutoCloseable {
  private final String className;

  /** The method returns {@code result} as an int or a boolean, or nothing if that is null. */
  public MethodStub(String className, String methodName, @Nullable Integer result) {
    this.className = className;
    redefineClass(createStubbedClass(className, methodName, result));
  }

  @Override
  public void close() {
    redefineClass(readClass(className));
  }

  private static byte[] readClass(String className) {
    String resourceName = "/" + className.replace('.', '/') + ".class";
    try (InputStream input = MethodStub.class.getResourceAsStream(resourceName)) {
      if (input == null) {
        throw new IllegalArgumentException("No such class: className=" + className);
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the class file with the replaced method.
   *
   * @throws IllegalArgumentException unless one method has the name, and can return {@code result}
   */
  static byte[] createStubbedClass(String className, String methodName, @Nullable Integer result) {
    ClassModel model = ClassFile.of().parse(readClass(className));
    List<TypeKind> returnTypes =
        model.methods().stream()
            .filter(it -> it.methodName().equalsString(methodName))
            .map(it -> TypeKind.from(it.methodTypeSymbol().returnType()).asLoadable())
            .toList();
    if (!returnTypes.equals(List.of(result == null ? TypeKind.VOID : TypeKind.INT))) {
      throw new IllegalArgumentException(
          "Expected one method for result=%s: className=%s, methodName=%s, returnTypes=%s"
              .formatted(result, className, methodName, returnTypes));
    }
    Consumer<CodeBuilder> body =
        result == null ? CodeBuilder::return_ : code -> code.loadConstant(result).ireturn();
    return ClassFile.of()
        .transformClass(
            model,
            (builder, element) -> {
              if (element instanceof MethodModel method
                  && method.methodName().equalsString(methodName)) {
                builder.withMethodBody(
                    method.methodName(), method.methodType(), method.flags().flagsMask(), body);
              } else {
                builder.with(element);
              }
            });
  }

  private void redefineClass(byte[] bytes) {
    try {
      ByteBuddyAgent.install()
          .redefineClasses(new ClassDefinition(Class.forName(className), bytes));
    } catch (ClassNotFoundException | UnmodifiableClassException e) {
      throw new IllegalStateException("Cannot redefine the class: " + className, e);
    }
  }
}
