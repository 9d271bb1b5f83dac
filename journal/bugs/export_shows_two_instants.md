# `TAGEXPORT` shows the key that it names as of an earlier instant

**Mended,** and never released. The `feed` drill saw it once in 2,577 exports: a player's name and alias, which every write sets together, differed.

**The cause.** A reading fixes each key when it first meets it, and only the keys that it meets after a listing belong to that listing's instant.
The new refusal of overdue keys looked at every key that a read names before the read ran. So the named key came from the cache, and the others from tables that were opened a write-back later.

**The mend.** A read of a whole tag has nothing looked at beforehand. It already checks each key that it lists.

**Why no test saw it.** The simulator and the commands' tests read snapshots, which are stronger than a reading has to be. `TestAnExportIsOfOneInstantThoughAWriteOvertakesIt` now gives it the weakest state that the interface allows.
