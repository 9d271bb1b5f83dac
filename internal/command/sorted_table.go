package command

import (
	"fmt"
)

// A removal writes the pages that it leaves, which are more than the member. So only DEL is sure to work on a disk with no reserve.
var sortedSpecs = []spec{
	zcardRow.named("zcard"),
	zscoreRow.named("zscore"),
	zmscoreRow.named("zmscore"),
	{name: "zrank", args: "kf", more: "v", single: zrank},
	{name: "zrevrank", args: "kf", more: "v", single: zrevrank},
	{name: "zcount", args: "kvv", single: byScore.count},
	{name: "zlexcount", args: "kvv", single: byName.count},
	{name: "zscan", args: "kf", more: "f", list: zscan},
	{name: "zrandmember", args: "k", more: "v", list: zrandmember},
	{name: "zrange", args: "kvv", more: "v", list: rangeQuery{open: true}.reply},
	{name: "zrevrange", args: "kvv", more: "v", list: rangeQuery{reversed: true}.reply},
	{name: "zrangebyscore", args: "kvv", more: "v", list: rangeQuery{kind: byScore}.reply},
	{name: "zrevrangebyscore", args: "kvv", more: "v", list: rangeQuery{kind: byScore, reversed: true}.reply},
	{name: "zrangebylex", args: "kvv", more: "v", list: rangeQuery{kind: byName}.reply},
	{name: "zrevrangebylex", args: "kvv", more: "v", list: rangeQuery{kind: byName, reversed: true}.reply},
	{name: "zunion", args: "nk", more: "v", badKeyCount: badInputCount, list: sortedUnion.reply},
	{name: "zinter", args: "nk", more: "v", badKeyCount: badInputCount, list: sortedIntersection.reply},
	{name: "zdiff", args: "nk", more: "v", badKeyCount: badInputCount, list: sortedDifference.reply},
	{name: "zintercard", args: "nk", more: "v", badKeyCount: badInputCount, single: zintercard},

	{name: "zadd", args: "kvv", more: "v", write: true, single: zadd},
	{name: "zincrby", args: "kvf", write: true, single: zincrby},
	{name: "zrem", args: "kf", more: "f", write: true, growth: removes, single: zrem},
	{name: "zremrangebyrank", args: "kvv", write: true, growth: removes, single: byRank.remove},
	{name: "zremrangebyscore", args: "kvv", write: true, growth: removes, single: byScore.remove},
	{name: "zremrangebylex", args: "kvv", write: true, growth: removes, single: byName.remove},
	{name: "zpopmin", args: "k", more: "v", write: true, growth: removes, single: zpopmin},
	{name: "zpopmax", args: "k", more: "v", write: true, growth: removes, single: zpopmax},
	{name: "zmpop", args: "nkv", more: "v", write: true, growth: removes, badKeyCount: badPopCount, single: zmpop},
	{name: "zrangestore", args: "kkvv", more: "v", write: true, single: zrangestore},
	{name: "zunionstore", args: "knk", more: "v", write: true, badKeyCount: badInputCount, single: sortedUnion.store},
	{name: "zinterstore", args: "knk", more: "v", write: true, badKeyCount: badInputCount, single: sortedIntersection.store},
	{name: "zdiffstore", args: "knk", more: "v", write: true, badKeyCount: badInputCount, single: sortedDifference.store},
}

func badInputCount(name string, word []byte) error {
	switch n, ok := parseInt(word); {
	case !ok:
		return errNotInteger
	case n < 1:
		return fmt.Errorf("ERR at least 1 input key is needed for '%s' command", name)
	}
	return errSyntax
}

func badPopCount(_ string, word []byte) error {
	if n, _ := parseInt(word); n < 1 {
		return errNoKeys
	}
	return errSyntax
}
