# Follow was held up by chains that were down, and got nowhere on a slow link

Scripts: `client_follow_held_up`, `client_follow_slow_link`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on client.
- **How it showed.** With half the chains down, a healthy one's changes came 20 s late. Over 8 Mbit/s the link was full and no page was delivered.
- **Cause.** Each page had 4 s in one of 32 turns. A chain that was down used all of that, and a page that waited behind the others ran out of it, was sent all the same, and was asked for again.
- **Fix.** A page has no deadline, and a chain gives up its turn after one failed attempt. It then has other turns and connections until it answers again.
- **Test.** `TestChainsThatAreDownHoldUpNoOther` and `TestFollowThrowsNoPageAwayOnASlowLink` in `client`.
- **Cost.** Up to 64 pages may be open, and not 32. As chains go down, each still takes one ordinary turn to find that out.
