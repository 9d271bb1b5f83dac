# Readers of a large key that was being written back could cost a member its place

**Mended.** No answer was wrong.

- **How it showed.** One whole run of CI failed in `TestHotKey`, and only the job's name was kept. On shared cores it then failed 9 times in 16: a member was removed while a set of 50,000 was read and added to.
  Even in most passes, the slowest claim took 1.3 to 1.8 s, against a lease of 2 s. That figure was in every log, and nobody had read it.
- **A wrong guess.** The bulk load before that step looked like an old bug, in which a head's mail waited behind costly writes. The figures put the stall after the load.
- **Cause.** A write-back sets a chain's changes aside, and no reader may fold those. So each read of the key merged all of its megabyte anew, under the chain's lock.
  Dumps of the goroutines showed the write-back, the log's writer and the node's report all waiting for that lock, or for the replica's behind it.
- **Mend.** They are merged once, by the first reader, outside the lock. A lookup lays the newer changes over them without merging.
  500 reads of 250 KB of changes had allocated 1,270 MB; `TestReadsShareTheChangesThatAreBeingWrittenBack` allows 25. The slowest claim then took 79 to 432 ms, in three runs on the same crowded cores.
- **Left.** A read of a range still merges the two, once, if the key has newer changes as well.

The runner now repeats each failure's likeliest cause at the very end of its output.
