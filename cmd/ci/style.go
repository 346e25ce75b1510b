package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// nounless matches the first line of a comment that has a pronoun in place of the thing that its declaration is about.
var nounless = regexp.MustCompile(`^// [\w.]+ (returns|has|is|are|sets|gives|takes|adds|appends|notes|lists) (those|that|one|some|any)` +
	`( of| that| which| with| whose| for| in|\.|,)`)

// fault is a line that breaks a rule of style.
type fault struct {
	line int
	rule string
}

// checkStyle prints the faults in the lines of Go that have changed since a commit.
func checkStyle(out io.Writer, commit string) error {
	diff, err := exec.Command("git", "diff", "--unified=0", "--no-prefix", "--diff-filter=d", commit, "--", "*.go").Output()
	if err != nil {
		return fmt.Errorf("git diff: %w", err)
	}
	count := 0
	for path, lines := range changedLines(string(diff)) {
		faults, err := faultsOf(path, nil)
		if err != nil {
			return err
		}
		for _, f := range faults {
			if lines[f.line] {
				fmt.Fprintf(out, "%s:%d: %s\n", path, f.line, f.rule)
				count++
			}
		}
	}
	if count > 0 {
		return fmt.Errorf("%d lines break a rule of style", count)
	}
	return nil
}

var hunkHead = regexp.MustCompile(`^@@ \S+ \+(\d+)(?:,(\d+))? @@`)

// changedLines returns the numbers of the lines that a diff without context adds, by file.
func changedLines(diff string) map[string]map[int]bool {
	files := map[string]map[int]bool{}
	var lines map[int]bool
	for line := range strings.Lines(diff) {
		if path, found := strings.CutPrefix(line, "+++ "); found {
			lines = map[int]bool{}
			files[strings.TrimSpace(path)] = lines
		} else if head := hunkHead.FindStringSubmatch(line); head != nil {
			first, _ := strconv.Atoi(head[1])
			count, _ := strconv.Atoi(cmp.Or(head[2], "1"))
			for i := range count {
				lines[first+i] = true
			}
		}
	}
	return files
}

// faultsOf returns the faults of a file. Its text is read from the path if source is nil.
func faultsOf(path string, source any) (faults []fault, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, group := range file.Comments {
		if first := group.List[0]; nounless.MatchString(first.Text) {
			faults = append(faults, fault{positions.Position(first.Pos()).Line, "name the thing that the comment is about"})
		}
	}
	for node := range ast.Preorder(file) {
		if condition, isIf := node.(*ast.IfStmt); isIf && assignsBesideErr(condition.Init) {
			faults = append(faults, fault{positions.Position(node.Pos()).Line, "an if may declare a variable, but assigns to none except with err"})
		}
	}
	return faults, nil
}

func assignsBesideErr(s ast.Stmt) bool {
	assignment, isAssignment := s.(*ast.AssignStmt)
	return isAssignment && assignment.Tok != token.DEFINE && !slices.ContainsFunc(assignment.Lhs, func(e ast.Expr) bool {
		name, isName := e.(*ast.Ident)
		return isName && name.Name == "err"
	})
}
