package script

import (
	"math"
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// Lowering rewrites a script for two ends. Each operation whose cost depends on its operands becomes a call of a helper in
// operators.go, which charges for it. And each form that gopher-lua compiles wrongly becomes a simpler one that it gets right.
// The helpers and temporary variables have names in brackets, which no script can spell.

const (
	maxNesting = 400 // Each operator of a chain is a level.
	tooDeep    = "chunk has too many syntax levels"
	// maxLookups bounds the compiler's search for a function's constants, which goes through all of them for each use.
	maxLookups = 16 << 20
	// maxFunctions bounds the compiler's memory, since it sets aside some 20 KiB for each.
	maxFunctions = 1000
	// shortString is the longest constant that an instruction may compare with.
	shortString = 64
	// fieldsAtOnce is how many of a constructor's fields one call takes. Each needs one or two of a function's 200 registers.
	fieldsAtOnce = 8
)

type lowerer struct {
	locals    map[string]int // how many variables of each name are in scope
	scope     []string
	constants map[string]bool // of the present function
	lookups   int
	nesting   int
	line      int
	closures  int // so far
}

func lower(chunk []ast.Stmt) []ast.Stmt {
	l := &lowerer{locals: map[string]int{}, constants: map[string]bool{}}
	return l.block(chunk)
}

func (l *lowerer) fail(text string) { panic(sourceError{l.line, text}) }

func (l *lowerer) exceed(text string) { panic(sourceLimit{sourceError{l.line, text}}) }

// at gives a new node the present line.
func at[N ast.PositionHolder](l *lowerer, node N) N {
	node.SetLine(l.line)
	node.SetLastLine(l.line)
	return node
}

func (l *lowerer) enter(node ast.PositionHolder) (leave func()) {
	outer := l.line
	if node.Line() > 0 {
		l.line = node.Line()
	}
	if l.nesting++; l.nesting > maxNesting {
		l.exceed(tooDeep)
	}
	return func() { l.nesting, l.line = l.nesting-1, outer }
}

func (l *lowerer) declare(names ...string) {
	for _, name := range names {
		l.locals[name]++
	}
	l.scope = append(l.scope, names...)
}

func (l *lowerer) endScope(size int) {
	for _, name := range l.scope[size:] {
		l.locals[name]--
	}
	l.scope = l.scope[:size]
}

func (l *lowerer) noteConstant(text string) {
	l.constants[text] = true
	if l.lookups += len(l.constants); l.lookups > maxLookups {
		l.exceed("function has too many constants")
	}
}

func (l *lowerer) local(name string) ast.Expr { return at(l, &ast.IdentExpr{Value: name}) }

func (l *lowerer) global(name string) ast.Expr {
	l.noteConstant(name)
	return l.local(name)
}

func (l *lowerer) text(s string) ast.Expr {
	l.noteConstant(s)
	return at(l, &ast.StringExpr{Value: s})
}

// helper calls one, for one result. Its last argument gives all its values, as in any call.
func (l *lowerer) helper(name string, args ...ast.Expr) *ast.FuncCallExpr {
	return at(l, &ast.FuncCallExpr{Func: l.global(name), Args: args, AdjustRet: true})
}

func (l *lowerer) let(names []string, values ...ast.Expr) ast.Stmt {
	// The compiler merges neighbouring loads of nil, even across a jump. So none is left to it.
	for len(values) < len(names) && (len(values) == 0 || !isMultiple(values[len(values)-1])) {
		values = append(values, l.global("(nil)"))
	}
	return at(l, &ast.LocalAssignStmt{Names: names, Exprs: values})
}

func (l *lowerer) do(body ...ast.Stmt) ast.Stmt { return at(l, &ast.DoBlockStmt{Stmts: body}) }

// block lowers statements, in whose scope the names are.
func (l *lowerer) block(body []ast.Stmt, names ...string) []ast.Stmt {
	defer l.endScope(len(l.scope))
	l.declare(names...)
	return l.statements(body)
}

func (l *lowerer) statements(body []ast.Stmt) (lowered []ast.Stmt) {
	for _, s := range body {
		lowered = append(lowered, l.statement(s)...)
	}
	return lowered
}

func (l *lowerer) statement(statement ast.Stmt) []ast.Stmt {
	defer l.enter(statement)()
	switch s := statement.(type) {
	case *ast.LocalAssignStmt:
		return l.declaration(s)
	case *ast.AssignStmt:
		statement = l.assignment(s.Lhs, s.Rhs)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = at(l, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: l.text(s.Name.Method)})
			s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
		}
		statement = l.assignment([]ast.Expr{target}, []ast.Expr{s.Func})
	case *ast.FuncCallStmt:
		s.Expr = l.expr(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = l.block(s.Stmts)
	case *ast.IfStmt:
		statement = l.branches(s)
	case *ast.ReturnStmt:
		s.Exprs = l.list(s.Exprs)
		if n := len(s.Exprs); n > 1 && isMultiple(s.Exprs[n-1]) { // Each level of a recursion copies them all.
			s.Exprs[n-1] = l.counted(s.Exprs[n-1])
		}
	case *ast.BreakStmt: // The compiler misdirects a jump back to another jump.
		statement = l.do(l.let([]string{"(break)"}), s)
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		statement = l.loop(s)
	default:
		l.fail("Lua 5.1 has no goto and no labels")
	}
	return []ast.Stmt{statement}
}

func (l *lowerer) declaration(s *ast.LocalAssignStmt) []ast.Stmt {
	if s.LastLine() == 0 { // The parser sets it only for "local function".
		defer l.declare(s.Names...)
		return []ast.Stmt{l.let(s.Names, l.list(s.Exprs)...)}
	}
	l.declare(s.Names...)
	return []ast.Stmt{l.let(s.Names), l.assignment([]ast.Expr{l.local(s.Names[0])}, s.Exprs)}
}

// assignment goes through temporary variables unless it is simple. The compiler
// would write to a variable while the values are still being worked out.
func (l *lowerer) assignment(targets, values []ast.Expr) ast.Stmt {
	var steps []ast.Stmt
	hold := func(e ast.Expr) ast.Expr {
		name := "(held " + strconv.Itoa(len(steps)) + ")"
		steps = append(steps, l.let([]string{name}, e))
		return l.local(name)
	}
	alone := len(targets) == 1 && len(values) == 1
	for i, target := range targets {
		field, isField := target.(*ast.AttrGetExpr)
		switch {
		case isField && alone:
			field.Object, field.Key = l.operand(field.Object), l.single(field.Key)
		case isField:
			field.Object, field.Key = hold(l.single(field.Object)), hold(l.single(field.Key))
		case l.isGlobal(target): // The table of globals refuses it.
			targets[i] = at(l, &ast.AttrGetExpr{Object: l.global("_G"), Key: l.text(target.(*ast.IdentExpr).Value)})
		}
	}
	values = l.list(values)
	if _, isField := targets[0].(*ast.AttrGetExpr); alone && (isField || writesLast(values[0])) {
		return at(l, &ast.AssignStmt{Lhs: targets, Rhs: []ast.Expr{one(values[0])}})
	}
	names := make([]string, len(targets))
	for i := range names {
		names[i] = "(value " + strconv.Itoa(i) + ")"
	}
	steps = append(steps, l.let(names, values...))
	for i, target := range slices.Backward(targets) {
		steps = append(steps, at(l, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{l.local(names[i])}}))
	}
	return l.do(steps...)
}

// writesLast reports whether an expression's code writes to its destination only in its last instruction.
func writesLast(e ast.Expr) bool {
	switch e.(type) {
	case *ast.IdentExpr, *ast.NumberExpr, *ast.StringExpr, *ast.ArithmeticOpExpr, *ast.AttrGetExpr:
		return true
	}
	return false
}

func (l *lowerer) loop(loop ast.Stmt) ast.Stmt {
	closures := l.closures
	var before []ast.Stmt
	switch s := loop.(type) {
	case *ast.WhileStmt:
		s.Condition, s.Stmts = l.operand(s.Condition), l.block(s.Stmts)
	case *ast.RepeatStmt:
		scope := len(l.scope)
		s.Stmts = l.statements(s.Stmts)
		s.Condition = l.operand(s.Condition)
		l.endScope(scope)
	case *ast.NumberForStmt:
		s.Init, s.Limit = l.bound(s.Init, "initial value"), l.bound(s.Limit, "limit")
		if s.Step != nil {
			s.Step = l.bound(s.Step, "step")
		}
		s.Stmts = l.block(s.Stmts, s.Name)
	case *ast.GenericForStmt: // The compiler gets fewer than three values wrong.
		names := []string{"(next)", "(state)", "(control)"}
		before = append(before, l.let(names, l.list(s.Exprs)...))
		s.Exprs = []ast.Expr{l.local(names[0]), l.local(names[1]), l.local(names[2])}
		s.Stmts = l.block(s.Stmts, s.Names...)
	}
	if l.closures > closures {
		// A break can leave closures pointing at registers that are then used again. The end of a block
		// detaches them all, if it has a variable that a closure refers to, even one that is never made.
		user := at(l, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{l.let([]string{"_"}, l.local("(loop)"))}})
		never := at(l, &ast.IfStmt{Condition: l.local("(loop)"), Then: []ast.Stmt{l.let([]string{"_"}, user)}})
		before = append(before, l.let([]string{"(loop)"}), never)
	}
	return l.do(append(before, loop)...)
}

func (l *lowerer) bound(e ast.Expr, role string) ast.Expr {
	switch e.(type) {
	case *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return l.expr(e)
	}
	return l.helper("(bound)", l.single(e), l.text(role))
}

func isMultiple(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.FuncCallExpr:
		return !e.AdjustRet
	case *ast.Comma3Expr:
		return !e.AdjustRet
	}
	return false
}

// one cuts an expression down to its first value.
func one(e ast.Expr) ast.Expr {
	switch e := e.(type) {
	case *ast.FuncCallExpr:
		e.AdjustRet = true
	case *ast.Comma3Expr:
		e.AdjustRet = true
	}
	return e
}

func (l *lowerer) counted(values ast.Expr) ast.Expr {
	call := l.helper("(count)", values)
	call.AdjustRet = false
	return call
}

func (l *lowerer) single(e ast.Expr) ast.Expr { return l.expr(one(e)) }

// operand is single, for a place where the compiler mishandles constants.
func (l *lowerer) operand(e ast.Expr) ast.Expr {
	switch e.(type) {
	case *ast.NumberExpr, *ast.StringExpr, *ast.ArithmeticOpExpr, *ast.UnaryMinusOpExpr:
		return l.helper("(count)", l.expr(e))
	}
	return l.single(e)
}

func (l *lowerer) list(exprs []ast.Expr) []ast.Expr {
	for i, e := range exprs {
		if i < len(exprs)-1 {
			e = one(e)
		}
		exprs[i] = l.expr(e)
	}
	return l.gathered(exprs)
}

func (l *lowerer) isGlobal(e ast.Expr) bool {
	name, is := e.(*ast.IdentExpr)
	return is && l.locals[name.Value] == 0
}

func (l *lowerer) expr(expr ast.Expr) ast.Expr {
	defer l.enter(expr)()
	switch e := expr.(type) {
	case *ast.NilExpr:
		return l.global("(nil)")
	case *ast.TrueExpr:
		return l.global("(true)")
	case *ast.FalseExpr:
		return l.global("(false)")
	case *ast.StringExpr:
		return l.text(e.Value)
	case *ast.NumberExpr:
		return l.number(e.Value)
	case *ast.Comma3Expr:
		if !e.AdjustRet {
			return l.counted(e)
		}
	case *ast.IdentExpr:
		if l.isGlobal(e) && !predefined()[e.Value] {
			return at(l, &ast.AttrGetExpr{Object: l.global("_G"), Key: l.text(e.Value)})
		} else if l.isGlobal(e) {
			return l.global(e.Value)
		}
	case *ast.AttrGetExpr:
		if key, named := e.Key.(*ast.StringExpr); named && l.isGlobal(e.Object) {
			// The libraries never change, so redis.call takes one instruction.
			if name := e.Object.(*ast.IdentExpr).Value + "." + key.Value; predefined()[name] {
				return l.global(name)
			}
		}
		e.Object, e.Key = l.operand(e.Object), l.single(e.Key)
	case *ast.FuncCallExpr:
		if e.Func != nil {
			e.Func = l.single(e.Func)
		} else {
			l.noteConstant(e.Method)
			e.Receiver = l.single(e.Receiver)
		}
		e.Args = l.list(e.Args)
	case *ast.FunctionExpr:
		outer := l.constants
		l.constants = map[string]bool{}
		e.Stmts = l.block(e.Stmts, e.ParList.Names...)
		l.constants = outer
		if l.closures++; l.closures > maxFunctions {
			l.exceed("script has more than 1000 functions")
		}
		return l.helper("(closure)", e)
	case *ast.TableExpr:
		return l.constructor(e.Fields)
	case *ast.StringConcatOpExpr:
		return l.concatenation(e)
	case *ast.RelationalOpExpr:
		cheap := isCheapToCompare(e.Lhs) || isCheapToCompare(e.Rhs)
		if e.Lhs, e.Rhs = l.single(e.Lhs), l.single(e.Rhs); !cheap {
			return l.helper("("+e.Operator+")", e.Lhs, e.Rhs)
		}
	case *ast.ArithmeticOpExpr:
		if e.Lhs, e.Rhs = l.single(e.Lhs), l.single(e.Rhs); e.Operator == "%" || e.Operator == "^" && !isSquareOrRoot(e.Rhs) {
			return l.helper("("+e.Operator+")", e.Lhs, e.Rhs)
		}
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = l.operand(e.Lhs), l.operand(e.Rhs)
	case *ast.UnaryNotOpExpr:
		e.Expr = l.operand(e.Expr)
	case *ast.UnaryMinusOpExpr:
		e.Expr = l.single(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = l.single(e.Expr)
	}
	return expr
}

// isSquareOrRoot takes a lowered exponent. The interpreter's own power is exact for these two, and takes one step.
func isSquareOrRoot(exponent ast.Expr) bool {
	n, is := exponent.(*ast.NumberExpr)
	return is && (n.Value == "2e+00" || n.Value == "5e-01")
}

func isCheapToCompare(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr, *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return true
	case *ast.StringExpr:
		return len(e.Value) <= shortString
	}
	return false
}

// number spells a numeral so that the compiler cannot take it for octal.
func (l *lowerer) number(numeral string) ast.Expr {
	n, ok := parseNumber(numeral)
	if !ok {
		l.fail("malformed number near '" + numeral[:min(len(numeral), 40)] + "'")
	} else if math.IsInf(n, 0) {
		return l.global("math.huge")
	}
	l.noteConstant(numeral)
	return at(l, &ast.NumberExpr{Value: strconv.FormatFloat(n, 'e', -1, 64)})
}

func (l *lowerer) concatenation(e *ast.StringConcatOpExpr) ast.Expr {
	var parts []ast.Expr
	for {
		parts = append(parts, l.single(e.Lhs))
		rest, more := e.Rhs.(*ast.StringConcatOpExpr)
		if l.nesting+len(parts) > maxNesting {
			l.exceed(tooDeep)
		} else if !more {
			return l.helper("(..)", l.gathered(append(parts, l.single(e.Rhs)))...)
		}
		e = rest
	}
}

// constructor makes a chain of calls, each with a few fields after a string that gives their shape: see machine.fill.
func (l *lowerer) constructor(fields []*ast.Field) ast.Expr {
	call := l.global("(table)")
	for more := true; more; {
		some := fields[:min(len(fields), fieldsAtOnce)]
		fields = fields[len(some):]
		more = len(fields) > 0
		var shape []byte
		var args []ast.Expr
		for i, field := range some {
			switch {
			case field.Key != nil:
				shape, args = append(shape, shapeKeyed), append(args, l.single(field.Key), l.single(field.Value))
			case more || i < len(some)-1:
				shape, args = append(shape, shapeListed), append(args, l.single(field.Value))
			default:
				args = append(args, l.expr(field.Value))
			}
		}
		if more {
			shape = append(shape, shapeMore)
		}
		call = at(l, &ast.FuncCallExpr{Func: call, Args: slices.Insert(args, 0, l.text(string(shape))), AdjustRet: true})
	}
	return call
}
