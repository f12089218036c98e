# `init` overwrote tokens

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Tokens that an operator had copied into the new directory, as the steps of a move seemed to ask, were replaced, and `init` exited with 0.

**Cause.** `init` looked only for `cluster.toml` and `ca.key`.

**Fix.** It refuses if any file that it would write exists. Refusing every non-empty directory was rejected, because a topology file or an API certificate
may already be there. The steps of a move now give the order.

**Test.** `TestCreateOverwritesNoFile` tries each file that `init` writes.

**Cost.** None.
