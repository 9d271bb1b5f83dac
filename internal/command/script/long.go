package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// Lua takes longer lists of values, and longer chains of elseif, than gopher-lua can. So lowering cuts both into pieces.

const (
	// longList is the most values that get a register each. A function has 200, where Lua's has 250.
	longList     = 100
	valuesAtOnce = 16
	// branchesAtOnce bounds how deep a chain of elseif nests. The compiler searches every level for each variable.
	branchesAtOnce = 32
)

// gathered takes lowered values. If they are many, it makes a chain of calls, of which the last returns them all.
func (l *lowerer) gathered(values []ast.Expr) []ast.Expr {
	if len(values) <= longList {
		return values
	}
	call := l.global("(gather)")
	for some := range slices.Chunk(values, valuesAtOnce) {
		values = values[len(some):]
		more := "(false)"
		if len(values) > 0 {
			more = "(true)"
		}
		call = at(l, &ast.FuncCallExpr{Func: call, Args: append([]ast.Expr{l.global(more)}, some...), AdjustRet: len(values) > 0})
	}
	return []ast.Expr{call}
}

// gather adds its arguments to the earlier ones. The first says whether more follow, and it then returns the function that takes those.
func (m *machine) gather(earlier []value) int {
	m.step(8 + m.top())
	m.allocate(slotSize * m.top())
	all := earlier
	for i := 2; i <= m.top(); i++ {
		all = append(all, m.arg(i))
	}
	if m.arg(1) == lua.LTrue {
		return m.push(m.function("", func(m *machine) int { return m.gather(all) }))
	}
	return m.push(all...)
}

// elseif returns the next branch of a chain, or nil.
func elseif(s *ast.IfStmt) (next *ast.IfStmt) {
	if len(s.Else) == 1 {
		next, _ = s.Else[0].(*ast.IfStmt)
	}
	return next
}

// cutChain ends a chain after branchesAtOnce, and returns the rest, or nil. A chain that it has cut sets "(else)" if no branch is taken.
func (l *lowerer) cutChain(s *ast.IfStmt) (rest *ast.IfStmt) {
	for i := 1; i < branchesAtOnce && elseif(s) != nil; i++ {
		s = elseif(s)
	}
	if rest = elseif(s); rest != nil {
		s.Else = []ast.Stmt{l.setElse(&ast.TrueExpr{})}
	}
	return rest
}

func (l *lowerer) setElse(to ast.Expr) ast.Stmt {
	return at(l, &ast.AssignStmt{Lhs: []ast.Expr{l.local("(else)")}, Rhs: []ast.Expr{to}})
}

// branches lowers an if. The pieces of a long chain follow each other, and each runs only if the last has taken no branch.
func (l *lowerer) branches(s *ast.IfStmt) ast.Stmt {
	rest := l.cutChain(s)
	if rest == nil {
		s.Condition, s.Then, s.Else = l.operand(s.Condition), l.block(s.Then), l.block(s.Else)
		return s
	}
	pieces := []ast.Stmt{s}
	for ; rest != nil; rest = l.cutChain(rest) {
		pieces = append(pieces, at(l, &ast.IfStmt{Condition: l.local("(else)"), Then: []ast.Stmt{l.setElse(&ast.FalseExpr{}), rest}}))
	}
	return l.do(l.let([]string{"(else)"}), l.do(l.block(pieces, "(else)")...))
}
