# `dev` never became ready after its data was removed

Superseded by [the explicit bootstrap](../../decisions/recovery/explicit-bootstrap.md).

- **Found by** a developer (a model), as a regression of the [bootstrap markers](../recovery/empty-nodes-formed-new-cluster.md).
- **Symptom:** after `rm -rf DIR/data`, `dev --dir DIR` printed "Not ready yet" forever. The second release started an empty cluster.
- **Cause:** the run directory, which has the markers, lasted as long as the configuration.
- **Fix:** `dev` clears it at its start if no node has any data.
- **Test:** the last step of `TestDevDemoSurvivesSupervisorKill`.
- **Cost:** none. `node`, and the faults of a running `dev`, still keep the markers.
