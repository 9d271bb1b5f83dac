package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// recipesWith returns the manual's TXNs that have a word, each as one line.
func recipesWith(t *testing.T, word string) (recipes []string) {
	for _, page := range []string{"README.md", "docs/use/guide.md", "docs/use/commands.md", "docs/use/expiry.md"} {
		text, err := os.ReadFile("../../" + page)
		must(t, err)
		for _, found := range regexp.MustCompile(`(?m)^ *(?:> )?(TXN \{.*(?:\n {6,}\d.*)*)`).FindAllSubmatch(text, -1) {
			if recipe := strings.Join(strings.Fields(string(found[1])), " "); strings.Contains(recipe, word) {
				recipes = append(recipes, recipe)
			}
		}
	}
	if len(recipes) == 0 {
		t.Fatalf("no recipe has %s", word)
	}
	return recipes
}

func TestTheManualsRecipesMakeAndLoseNothing(t *testing.T) {
	shop, ctx := smallShop(t), clustertest.Context(t)
	conn := redis.NewClient(&redis.Options{Addr: shop.Redis.Options().Addrs[0]})
	defer conn.Close()
	// sender gives each recipe tags of its own.
	senders := 0
	sender := func() func(string) *redis.Cmd {
		senders++
		return func(request string) *redis.Cmd {
			var words []any
			for word := range strings.FieldsSeq(strings.ReplaceAll(request, "{", fmt.Sprint("{", senders))) {
				words = append(words, word)
			}
			return conn.Do(ctx, words...)
		}
	}
	price := regexp.MustCompile(`((?:SPEND|DECRBY) \S+|GE) (\d)`)
	for _, recipe := range recipesWith(t, ":wallet") {
		if !price.MatchString(recipe) {
			continue
		}
		for _, purchase := range []string{recipe, price.ReplaceAllString(recipe, "$1 -$2")} {
			if sender()(purchase).Err() == nil {
				t.Errorf("an empty wallet pays for %s", purchase)
			}
		}
		send := sender()
		must(t, send("SET {p:42}:wallet 10000").Err())
		must(t, send(recipe).Err())
	}
	for _, recipe := range recipesWith(t, "HEXPIRE") {
		send := sender()
		must(t, send("SET {p:42}:wallet 10000").Err())
		must(t, send(recipe).Err())
		if send(strings.Replace(recipe, "order-", "next-", 1)).Err() == nil {
			t.Errorf("a second rental replaces the first in %s", recipe)
		}
	}
	for _, recipe := range recipesWith(t, "ZINCRBY") {
		send := sender()
		must(t, send(recipe).Err())
		if err := send(regexp.MustCompile(`\b(p:?)\d+`).ReplaceAllString(recipe, "${1}7")).Err(); err != nil {
			t.Errorf("a match's second player gets %v from %s", err, recipe)
		}
	}
}
