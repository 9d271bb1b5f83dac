package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// This file builds the mutants. Nearly all change only the bodies of functions, and share one binary: it has a changed copy
// of each such function, to which the original hands over if the environment names that mutant. The rest get a binary each.

const mutantVariable = "SIM_MUTANT"

// mutant is the source with one rule broken.
type mutant struct {
	rule   string
	number int
	files  map[string]string // the changed ones' text, by path
	// switches make the same change in the shared binary. It is nil if that cannot be done.
	switches []insertion
}

// insertion is text to put at an offset in a file of the shipped source.
type insertion struct {
	path   string
	offset int
	text   string
}

func breakRule(rule string, number int) (*mutant, error) {
	m, originals := &mutant{rule: rule, number: number, files: map[string]string{}}, map[string]string{}
	for _, e := range edits {
		if e.rule != rule {
			continue
		}
		path, err := filepath.Abs(filepath.Join("..", "..", e.file))
		if err != nil {
			return nil, err
		}
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source := cmp.Or(m.files[path], string(original))
		if n := strings.Count(source, e.from); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times; make this entry of mutants_test.go break the rule as it is now written", e.file, e.from, n)
		}
		originals[path], m.files[path] = string(original), strings.Replace(source, e.from, e.to, 1)
	}
	var all []insertion
	for path, changed := range m.files {
		switches, err := switchesFor(path, originals[path], changed, number)
		if switches == nil {
			return m, err
		}
		all = append(all, switches...)
	}
	m.switches = all
	return m, nil
}

// parsedFile is Go source, with its text.
type parsedFile struct {
	*ast.File
	text string
}

func parseSource(path, text string) (parsedFile, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return parsedFile{file, text}, err
}

func (s parsedFile) offset(p token.Pos) int            { return int(p - s.FileStart) }
func (s parsedFile) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }
func (s parsedFile) of(n ast.Node) string              { return s.between(n.Pos(), n.End()) }

// switchesFor returns nil unless the two texts differ only in the bodies of functions that can hand over to a copy.
func switchesFor(path, originalText, changedText string, number int) (switches []insertion, err error) {
	original, err := parseSource(path, originalText)
	if err != nil {
		return nil, err
	}
	changed, err := parseSource(path, changedText)
	if err != nil || len(changed.Decls) != len(original.Decls) {
		return nil, err
	}
	for i, decl := range original.Decls {
		if original.of(decl) == changed.of(changed.Decls[i]) {
			continue
		}
		f, _ := decl.(*ast.FuncDecl)
		g, _ := changed.Decls[i].(*ast.FuncDecl)
		if f == nil || g == nil || original.between(f.Pos(), f.Body.Pos()) != changed.between(g.Pos(), g.Body.Pos()) {
			return nil, nil
		}
		name := fmt.Sprint(f.Name.Name, "Mutant", number)
		call := original.handOver(f, name)
		if call == "" || strings.Contains(changed.of(g), "recover()") { // That works only in the very function that is deferred.
			return nil, nil
		}
		switches = append(switches,
			insertion{path, original.offset(f.Body.Lbrace) + 1, fmt.Sprintf(" if simMutant == %d { %s };", number, call)},
			insertion{path, len(originalText), "\n" + changed.between(g.Pos(), g.Name.Pos()) + name + changed.between(g.Name.End(), g.End()) + "\n"})
	}
	return switches, nil
}

// handOver returns the statements with which f leaves its work to its copy of that name, or "" if it cannot.
func (s parsedFile) handOver(f *ast.FuncDecl, name string) string {
	if f.Type.TypeParams != nil {
		return ""
	}
	// Each parameter is passed on. The body cannot have used one that has no name, so any value will do for that.
	arguments := func(fields *ast.FieldList) (list []string) {
		for _, field := range fields.List {
			_, variadic := field.Type.(*ast.Ellipsis)
			for i := range max(1, len(field.Names)) {
				switch named := len(field.Names) > 0 && field.Names[i].Name != "_"; {
				case named && variadic:
					list = append(list, field.Names[i].Name+"...")
				case named:
					list = append(list, field.Names[i].Name)
				case !variadic:
					list = append(list, "(*new("+s.of(field.Type)+"))")
				}
			}
		}
		return list
	}
	if f.Recv != nil {
		name = arguments(f.Recv)[0] + "." + name
	}
	call := name + "(" + strings.Join(arguments(f.Type.Params), ", ") + ")"
	if f.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

// buildTogether returns the path of a binary that has every mutant which can be switched on.
func buildTogether(dir string, mutants []*mutant) (string, error) {
	var switches []insertion
	for _, m := range mutants {
		switches = append(switches, m.switches...)
	}
	// The last in a file goes in first, so that the others' offsets still hold.
	slices.SortStableFunc(switches, func(a, b insertion) int { return cmp.Compare(b.offset, a.offset) })
	files := map[string]string{}
	for _, s := range switches {
		if files[s.path] == "" {
			text, err := os.ReadFile(s.path)
			if err != nil {
				return "", err
			}
			original, err := parseSource(s.path, string(text))
			if err != nil {
				return "", err
			}
			files[s.path] = original.text
			files[filepath.Join(filepath.Dir(s.path), "simmutant.go")] = fmt.Sprintf(
				"package %s\nimport (\"os\"; \"strconv\")\nvar simMutant, _ = strconv.Atoi(os.Getenv(%q))\n", original.Name.Name, mutantVariable)
		}
		files[s.path] = files[s.path][:s.offset] + s.text + files[s.path][s.offset:]
	}
	return buildSimulator(dir, files)
}

// buildSimulator builds this package's tests in dir. The compiler reads the given texts in place of the files at those paths.
func buildSimulator(dir string, files map[string]string) (string, error) {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.test")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always encode.
	if err := os.WriteFile(overlay, text, 0o644); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", binary, ".").CombinedOutput(); err != nil {
		return "", fmt.Errorf("a mutant does not compile (the number in a function's name is its first entry's, from 1): %w\n%s", err, out)
	}
	return binary, nil
}

func TestOnlyAChangeToABodyIsSwitched(t *testing.T) {
	const original = "package p\nconst limit = 1\nfunc (r *R) f(_ int, a, b int, c ...int) (err error) { return g(a) }\nfunc h[T any]() { i() }\n"
	for _, c := range []struct{ from, to, want string }{
		{"g(a)", "g(b)", " if simMutant == 7 { return r.fMutant7((*new(int)), a, b, c...) };" +
			"\nfunc (r *R) fMutant7(_ int, a, b int, c ...int) (err error) { return g(b) }\n"},
		{"= 1", "= 0", ""},
		{"a, b", "b, a", ""},
		{"i()", "j()", ""},
	} {
		switches, err := switchesFor("p.go", original, strings.Replace(original, c.from, c.to, 1), 7)
		orFail(t, err)
		var got string
		for _, s := range switches {
			got += s.text
		}
		if got != c.want {
			t.Errorf("from %s to %s: got %q, want %q", c.from, c.to, got, c.want)
		}
	}
}
