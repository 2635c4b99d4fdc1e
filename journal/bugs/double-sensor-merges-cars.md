# A sensor of type double merged cars

**Found by** an independent test of the clients and connectors.

**How it showed.** 100 neighbouring SIM numbers of 19 digits were stored as one sensor.

**Cause.** Large doubles were spelt with no exponent, for the sake of times, and so passed for whole numbers.

**Fix.** In a field that holds the sensor, a double from 2^53 on keeps its exponent, and is refused. Below that no two whole numbers share a double, so an IMEI that was stored rightly still is.

**Cost.** None.

**Test.** `TypedFieldsTest.aDoubleIsASensorOnlyWhileItCannotHaveBeenRounded` fails without the fix.
