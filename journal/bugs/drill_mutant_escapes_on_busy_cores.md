# On busy cores, the drill `takeover` misses one of its mutants

Scripts: `TestDrillsCatchBrokenLeases`. **Fixed.** The test was wrong, and the product right.

- **Found by** CI, on `0675b329`. Its excerpt does not name the mutant.
- **How it showed.** "not caught". With three such drills on four cores, the mutant `L6 release` escaped in 2 runs of 2.
- **Cause.** That mutant releases a bar before its promises have ended, so it gives stale reads for less than a lease. In that second the managers
  must issue the view, the drill must notice it, and a write and a read must end. On busy cores they do not, and then no read is stale.
- **Fix.** That mutant's drill runs with a lease of 4 s. The test now also demands the stale value itself, where any failure of the claim used to do.
  With four drills on four cores it was caught 3 times of 3, by 30, 73 and 168 reads, and the sound program passed. The drill itself, and the other mutants, keep the lease of 1 s.
- **Cost.** That case takes about three minutes, beside others that take as long.
