# One faulty member held up a resize (N158)

**Found by** an independent tester (a model). One full disk kept its set from deleting retired groups. One node that died before the first election of a new group got the resize cancelled.

**Fixed.** The member with the full disk [loses its turn to restart](definitions-of-voting.md) after 15 s (`TestMemberThatDoesNotRestartLosesItsTurn`).

**Open.** A created group starts with a recovery round, which needs all five reports. The step continues when the member returns or a spare replaces it. Otherwise the resize is cancelled, and loses nothing.
`TestTargetWaitsForMemberThatDiedBeforeItsFirstElectionAsExpected` shows the wait.

These options were examined on paper, and none was built:

| Option | Obstacle |
|---|---|
| Accept four reports if none has seen a leader | A quorum of the absent member and two others can have committed. If those two are back on copies from the creation, which the fault model tolerates, the group starts a second history. |
| The same, only while the group is `importing` | Those copies have that topology too, and the source can have committed the cutover on the first history. |
| Let the source's driver, whose log decides the cutover, permit a new history | It looks safe, but needs a new message behind the cluster version, and the returning member must discard its history. |
