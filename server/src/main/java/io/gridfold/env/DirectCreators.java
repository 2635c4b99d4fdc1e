package io.gridfold.env;

import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleValueInstantiators;

/**
 * Has Jackson call a record's constructor by reflection. It otherwise adapts a method handle anew
 * for each call, which is almost half of the cost of decoding a ledger entry.
 */
@SuppressWarnings("serial")
final class DirectCreators extends SimpleValueInstantiators {
  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier type, ValueInstantiator usual) {
    return usual instanceof StdValueInstantiator standard
            && usual.getWithArgsCreator() instanceof AnnotatedConstructor creator
        ? new Direct(standard, creator.getAnnotated())
        : usual;
  }

  private static final class Direct extends StdValueInstantiator {
    private final Constructor<?> constructor;

    Direct(StdValueInstantiator standard, Constructor<?> constructor) {
      super(standard);
      this.constructor = constructor;
      constructor.setAccessible(true);
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException | IllegalArgumentException failure) {
        return context.handleInstantiationProblem(
            getValueClass(), arguments, rewrapCtorProblem(context, failure));
      }
    }
  }
}
