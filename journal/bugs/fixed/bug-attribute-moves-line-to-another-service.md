# An OTLP attribute moved a line to another service

State: fixed

**Found by** a test of the real programs.

**How it showed.** The service `cart` logged a failed call with the attribute `service=billing`. `{service_name="cart"}` missed the line, and `{service_name="billing"}` had it.

**Cause.** A resource's attributes and a record's were one list, in which the plain name `service` outranked `service.name`. Equal names became an array.

**Fix.** The resource is the line's [origin](../../ingest/precedence.md), and wins under any of the names for a service or a host.

The first fix let a resource's `unknown_service:java` displace an attribute `service.name`. That placeholder now displaces nothing.

**Test.** `TestALinesOriginOutranksItsContent` in `internal/write/intake/normal`.
