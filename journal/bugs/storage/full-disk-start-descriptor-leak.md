# A start on a full disk leaked descriptors

**Found by** an independent tester of the state store (a model). A node that waited for disk space gained one descriptor per second, and finally exited
with `too many open files`.

**Cause.** Each attempt to open the log registered a new eventfd, which the scheduler closes only when it stops.

**Fix.** The attempts share one eventfd. It costs nothing.

**Test.** `TestRepeatedOpenOnFullDiskLeaksNoDescriptor` fails without the fix.
