package cli

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// Types reads the flags that are tagged type:"name", "host", "hostpattern", "addr", "peers" or "path", all other text, times, and all whole numbers.
// Spaces around a tagged value, or around the items of a list, are dropped.
func Types() []kong.Option {
	options := []kong.Option{
		kong.NamedMapper("name", words(checkName)),
		kong.NamedMapper("host", words(checkHost)),
		kong.NamedMapper("hostpattern", words(func(host string) error { return checkHost(strings.TrimPrefix(host, "*.")) })),
		kong.NamedMapper("addr", words(checkAddr)),
		kong.NamedMapper("peers", kong.MapperFunc(readPeers)),
		kong.NamedMapper("path", kong.MapperFunc(readPath)),
		kong.KindMapper(reflect.String, kong.MapperFunc(readText)),
		kong.TypeMapper(reflect.TypeFor[time.Time](), kong.MapperFunc(readTime)),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(readDecimal)))
	}
	return options
}

// pop returns the next value byte for byte. The parser's own way goes through JSON, which replaces what is not UTF-8.
func pop(ctx *kong.DecodeContext, what string) (string, error) {
	token, err := ctx.Scan.PopValue(what)
	if err != nil {
		return "", err
	}
	return token.String(), nil
}

func readTime(ctx *kong.DecodeContext, target reflect.Value) error {
	text, err := pop(ctx, "time")
	if err != nil {
		return err
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return fmt.Errorf("%q is no RFC 3339 time; give a date, a time and a zone, such as 2027-01-05T14:00:00Z", text)
	}
	target.Set(reflect.ValueOf(at))
	return nil
}

func readText(ctx *kong.DecodeContext, target reflect.Value) error {
	text, err := pop(ctx, "string")
	target.SetString(text)
	return err
}

func isHidden(r rune) bool { return !unicode.IsPrint(r) }

func checkName(name string) error {
	if !utf8.ValidString(name) {
		return fmt.Errorf("%+q is not UTF-8", name)
	}
	if strings.ContainsFunc(name, isHidden) || strings.ContainsAny(name, `"'“”‘’`) {
		return fmt.Errorf("%+q has a quotation mark, or a character that cannot be seen", name)
	}
	return nil
}

var hostName = regexp.MustCompile(`^[\w.-]+$`)

func checkHost(host string) error {
	if _, err := netip.ParseAddr(host); err != nil && !hostName.MatchString(host) {
		return fmt.Errorf("%+q must be just a name or an IP address, with no port", host)
	}
	return nil
}

func splitAddr(addr string) (host, port string, _ error) {
	host, port, err := net.SplitHostPort(addr)
	if _, badPort := strconv.ParseUint(port, 10, 16); err != nil || badPort != nil || host != "" && checkHost(host) != nil {
		return "", "", fmt.Errorf("%+q is not a HOST:PORT", addr)
	}
	return host, port, nil
}

func checkAddr(addr string) error {
	_, _, err := splitAddr(addr)
	return err
}

// items returns those of a flag's list, or all the remaining arguments.
func items(ctx *kong.DecodeContext) (list []string, err error) {
	var text string
	if ctx.Value.Flag != nil {
		text, err = pop(ctx, "list")
	} else {
		for _, token := range ctx.Scan.PopWhile(kong.Token.IsValue) {
			text += token.String() + ","
		}
	}
	for item := range strings.SplitSeq(text, ",") {
		if item = strings.TrimSpace(item); item != "" {
			list = append(list, item)
		}
	}
	return list, err
}

// words reads a string, or a list of them.
func words(check func(string) error) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if target.Kind() == reflect.Slice {
			list, err := items(ctx)
			for _, item := range list {
				if err := check(item); err != nil {
					return err
				}
			}
			target.Set(reflect.AppendSlice(target, reflect.ValueOf(list)))
			return err
		}
		word, err := pop(ctx, "string")
		if word = strings.TrimSpace(word); word != "" {
			err = check(word)
		}
		reflect.Indirect(target).SetString(word)
		return err
	}
}

func readPeers(ctx *kong.DecodeContext, target reflect.Value) error {
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	peers, named := target.Interface().(map[string]string), map[string]bool{}
	list, err := items(ctx)
	for _, item := range list {
		name, addr, found := strings.Cut(item, "=")
		name, addr = strings.TrimSpace(name), strings.TrimSpace(addr)
		if !found || name == "" || checkName(name) != nil || checkAddr(addr) != nil {
			return fmt.Errorf("%+q is not a NAME=HOST:PORT", item)
		} else if named[strings.ToLower(name)] {
			return fmt.Errorf("%s is named twice", name)
		}
		peers[name], named[strings.ToLower(name)] = addr, true
	}
	return err
}

// readPath leaves one that is empty, or begins with a space, for refuseStrayCharacters. Made absolute, it would pass, and name the working folder or one in it.
func readPath(ctx *kong.DecodeContext, target reflect.Value) error {
	path, err := pop(ctx, "path")
	if path != "" && path == strings.TrimSpace(path) {
		path = kong.ExpandPath(path)
	}
	target.SetString(path)
	return err
}

// readDecimal takes 0400 for four hundred, where the parser's own would take it for octal.
func readDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	text, err := pop(ctx, "number")
	if err != nil {
		return err
	}
	digits, bits := strings.ReplaceAll(strings.TrimSpace(text), "_", ""), target.Type().Bits()
	if target.CanInt() {
		var number int64
		number, err = strconv.ParseInt(digits, 10, bits)
		target.SetInt(number)
	} else {
		var number uint64
		number, err = strconv.ParseUint(digits, 10, bits)
		target.SetUint(number)
	}
	if errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("%+q is out of range", text)
	} else if err != nil {
		return fmt.Errorf("%+q is not a whole number", text)
	}
	return nil
}

// refuseStrayCharacters is for all other text, such as paths and URLs, where a space may be meant and so cannot be dropped.
// A folder with a carriage return at its end would be a new and empty one. A flag with the tag verbatim may hold anything.
func refuseStrayCharacters(parsed *kong.Context) error {
	values := parsed.Selected().Positional
	for _, flag := range parsed.Flags() {
		values = append(values, flag.Value)
	}
	for _, value := range values {
		text, _ := value.Target.Interface().(string)
		if !value.Tag.Has("verbatim") && !utf8.ValidString(text) {
			return fmt.Errorf("%s is not UTF-8", value.ShortSummary())
		}
		if !value.Tag.Has("verbatim") && (strings.ContainsFunc(text, isHidden) || text != strings.TrimSpace(text)) { // It may hold a password, so it is not shown.
			return fmt.Errorf("%s begins or ends with a space, or has a character that cannot be seen, such as a carriage return", value.ShortSummary())
		}
		if kind := value.Target.Kind(); value.Required && !value.Tag.Has("verbatim") && (kind == reflect.String || kind == reflect.Slice) && value.Target.Len() == 0 {
			return fmt.Errorf("%s is empty", value.ShortSummary())
		}
	}
	return nil
}
