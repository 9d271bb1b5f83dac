package importer

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Rules give keys other names. The first that matches all of a name applies, and a name that none matches stays.
type Rules []rule

type rule struct {
	text     string
	pattern  *regexp.Regexp
	template string
}

var reference = regexp.MustCompile(`\$(\$|\d+|\{\w+\}|)`)

// ParseRules reads rules of the form REGEXP=NAME.
func ParseRules(texts []string) (rules Rules, _ error) {
	for _, text := range texts {
		r, err := parseRule(text)
		if err != nil {
			return nil, fmt.Errorf("--rewrite %#q: %w", text, err)
		}
		rules = append(rules, r)
	}
	return rules, nil
}

func parseRule(text string) (r rule, err error) {
	pattern, name, _ := strings.Cut(text, "=")
	pattern, name = strings.TrimSpace(pattern), strings.TrimSpace(name)
	if pattern == "" || name == "" || strings.Contains(name, "=") || name[0] == '>' {
		return r, fmt.Errorf(`a rule is REGEXP=NAME, such as 'wallet:(\d+)={p:$1}:wallet'; in REGEXP, write any other = as \x3d`)
	}
	if _, err := regexp.Compile(pattern); err != nil {
		return r, err
	}
	if r.pattern, err = regexp.Compile(`(?s)^(?:` + pattern + `)$`); err != nil {
		return r, err
	}
	// Package regexp would take $1_a for a group's name, and put nothing for a group that is unknown.
	r.text, r.template = text, reference.ReplaceAllStringFunc(name, func(found string) string {
		if found == "$$" {
			return found
		}
		group := strings.Trim(found, "${}")
		number, notNumber := strconv.Atoi(group)
		if notNumber != nil {
			number = r.pattern.SubexpIndex(group)
		}
		if number < 0 || number > r.pattern.NumSubexp() {
			err = fmt.Errorf("%s names no (group) of the pattern; write $1 or ${name}, and $$ for a dollar sign", found)
		}
		return "${" + group + "}"
	})
	if err == nil && r.pattern.NumSubexp() > 0 && !strings.Contains(r.template, "${") {
		err = fmt.Errorf("the name uses none of the pattern's groups; put the rule in single quotes, or the shell takes $1 away")
	}
	return r, err
}

// apply returns a key's name in Picket.
func (rules Rules) apply(key string) string {
	name, _ := rules.match(key)
	return name
}

// match also returns which rule has applied, or -1.
func (rules Rules) match(key string) (name string, index int) {
	for i, r := range rules {
		if groups := r.pattern.FindStringSubmatchIndex(key); groups != nil {
			return string(r.pattern.ExpandString(nil, r.template, key, groups)), i
		}
	}
	return key, -1
}

func (rules Rules) String() (all string) {
	for _, r := range rules {
		all += r.text + "\n"
	}
	return all
}

// Refusal is an error that running the same command again would only repeat.
type Refusal struct{ error }

func refuse(format string, args ...any) error { return Refusal{fmt.Errorf(format, args...)} }

func collision(a, b, name string) error {
	return refuse("--rewrite would give both %.200q and %.200q the name %.200q; change the rule, or one of those keys", min(a, b), max(a, b), name)
}

// checkNames goes through all the source's names before any key is written, and fails if two would become one.
func (o *Options) checkNames(ctx context.Context, src *source) error {
	if len(o.Rewrite) == 0 {
		return nil
	}
	names, err := newSpool(filepath.Join(o.Dir, "names"), o.Rewrite)
	if err != nil {
		return err
	}
	defer names.close()
	group, groupCtx := errgroup.WithContext(ctx)
	var count atomic.Uint64
	for _, s := range src.shards {
		group.Go(func() (err error) {
			for cursor, done := uint64(0), false; !done && err == nil; done = cursor == 0 {
				var keys []string
				keys, cursor, err = s.scanKeys(groupCtx, cursor)
				for _, key := range keys {
					if err := names.add(count.Add(1), key, nil); err != nil {
						return err
					}
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	names.warnOfUnusedRules(o.Notice)
	return names.eachKey(func(string, string, []spooled) error { return ctx.Err() })
}
