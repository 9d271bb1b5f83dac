# A node that is still late is let back

**What happened.** A node with a slow link, or one that was starved of CPU, stepped aside and was let back 17 s later, no better. That broke off the copies that were replacing it, and it then left again.

**Why.** A node called itself quick whenever it could not show that it was late: when it had not heard most of its peers, when copies slowed them, and when it had too little work to wait for a core.

**The mend.** [A return needs evidence](../stepping-aside.md#a-return-needs-evidence). The simulator's scene `stayLate` fails without any one of its rules.
