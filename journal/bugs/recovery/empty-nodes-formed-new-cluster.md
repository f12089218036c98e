# Nodes that all lacked their volumes formed a new cluster

Superseded by [the explicit bootstrap](../../decisions/recovery/explicit-bootstrap.md).

**Found by** an independent tester of recovery (a model).

**Symptom.** Ten nodes restarted on empty directories, reported no problem, and declined the retry of a committed key.

**Cause.** Only data directories said that the cluster had been bootstrapped. The log's mark was ignored beside an empty directory, and names no cluster.

**Fix.** Once all its groups have applied an entry, a node creates a file with the cluster's ID in its name, in the run directory and in a marker directory, which the systemd
unit puts in `/var/cache`. With that file, an empty replica neither takes the first step of a bootstrap nor lets the other database take it. One such node keeps the cluster from serving.
Its four fellow members can still elect a leader once the other database's volumes return, but that leader refuses requests.
`trust-disk` still works, and a new `init` has another ID, so the documented restore and move are unchanged.

**Rejected.** A marker in the configuration directory: the unit makes it read-only, and each distribution mirrors it with `--delete`. A bootstrap command: it breaks the documented first start.

**Test.** `TestClusterWithoutAnyVolumeWaitsForThem`.

**Cost.** Erasing all data directories no longer gives a new cluster under the same configuration; `status` names the files to remove.
An error of `stop-writes` and `resume-writes` advised to "erase the cluster" after an unfinished restore, and now asks for a new `init`. An installed unit needs its new line to cover reboots.

**Limit.** If the markers are gone too, every machine equals one of a first start (`empty_disks_form_new_cluster.py`, expected to fail).
