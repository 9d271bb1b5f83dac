# Status gave a chain on one disk the words of one that lacks a member

Fixed. With four of five nodes dead, purchases were acknowledged on one disk, and `picket status` said "lacks a member", as it does with one dead.
The alert `PicketChainAtRisk` already told them apart. Status now lists such chains first, as `AT RISK on 1 disk of 5`.
The exit code stays, since scripts read it as whether chains take writes. `TestAChainOnOneOrTwoDisksIsToldFromOneThatLacksAMember` fails without the fix.
