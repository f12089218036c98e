# Pacing of checkpoints

**Problem.** A checkpoint ran at twice the mean rate at which its buffer had filled, counted in rows.

- On two cores, 1.3 times that rate had taken p99 from 51 to 37 ms in one run, but repairs then waited longer for their checkpoints.
- A buffer that began before a peak had a low mean rate. Its checkpoint crawled until the next buffer was full, and then ran without any pacing.
- A record costs about six index entries, so a third of the time had 70% of the work.

Now the rate is 1.3 times the higher of the two buffers' rates, each table gets the share of the time that it has of the bytes, and a request for a checkpoint ends the pacing.
A restart can replay 1.8 buffers instead of 1.5.
