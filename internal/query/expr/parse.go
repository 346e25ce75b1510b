package expr

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxTokens bounds an expression's depth, on which the parser's time is quadratic.
const maxTokens = 2000

var promQL = parser.NewParser(parser.Options{})

// Parse reads an expression, and reserves the memory for its regular expressions.
//
// PromQL's parser would compile each of those, whatever that takes. So it sees only a number in the
// place of each, and the matchers in the result hold text alone: [NewSelector] makes them usable.
func Parse(ctx context.Context, text string) (parser.Expr, error) {
	if err := memory.Grow(ctx, catalog.ParseMemory(len(text))); err != nil {
		return nil, err
	}
	var set catalog.MatcherSet
	numbered, patterns, err := numberPatterns(text, &set)
	var expr parser.Expr
	if err == nil {
		expr, err = promQL.ParseExpr(numbered)
	}
	if _, explained := errors.AsType[*wire.Error](err); explained {
		return nil, err
	} else if err != nil {
		return nil, wire.Invalidf("the query is not PromQL: %.300s", err.Error())
	}
	for _, selector := range parser.ExtractSelectors(expr) {
		for i, m := range selector {
			if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
				selector[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: patterns[m.Value]}
			}
		}
	}
	return expr, memory.Grow(ctx, set.Memory())
}

// numberPatterns checks the regular expressions of a query. It returns the query with a stand-in for
// each, and what those stand for.
func numberPatterns(text string, set *catalog.MatcherSet) (string, map[string]string, error) {
	var numbered strings.Builder
	patterns, copied := map[string]string{}, 0
	lexer := parser.Lex(text)
	var token, before parser.Item
	for n := 0; token.Typ != parser.EOF && token.Typ != parser.ERROR; n++ {
		if n > maxTokens {
			return "", nil, wire.Invalidf(
				"the query has over %d tokens: list values in one regular expression, or split it", maxTokens)
		}
		if token.Typ != parser.COMMENT {
			before = token
		}
		lexer.NextItem(&token)
		if token.Typ != parser.STRING || before.Typ != parser.EQL_REGEX && before.Typ != parser.NEQ_REGEX {
			continue
		}
		pattern, err := strutil.Unquote(token.Val)
		if err == nil {
			_, err = set.New(labels.MatchRegexp, "", pattern)
		}
		if err != nil {
			return "", nil, err
		}
		standIn := strconv.Itoa(len(patterns))
		if before.Typ == parser.NEQ_REGEX {
			standIn += "|" // the parser refuses a selector whose matchers all pass an absent label
		}
		patterns[standIn] = pattern
		// The padding keeps the positions in the parser's errors right.
		padding := strings.Repeat(" ", max(0, len(token.Val)-len(standIn)-2))
		fmt.Fprintf(&numbered, "%s%q%s", text[copied:token.Pos], standIn, padding)
		copied = int(token.Pos) + len(token.Val)
	}
	return numbered.String() + text[copied:], patterns, nil
}
