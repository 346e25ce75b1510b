package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Question asks for a fact which the files neither state nor prove.
type Question struct {
	error
	Answers []Answer
}

// Answer is one way to go on.
type Answer struct {
	// If says when it is the right one.
	If string
	// Flag and Value are what the command then needs. A switch has no value.
	Flag, Value string
}

func (q *Question) Unwrap() error { return q.error }

func ask(format string, args ...any) *Question { return &Question{error: fmt.Errorf(format, args...)} }

func (q *Question) answer(condition, flag, value string) *Question {
	q.Answers = append(q.Answers, Answer{condition, flag, value})
	return q
}

// Questions is the error of an import that lacks some facts. To find them all, an import goes on past a question
// as far as it can, but writes nothing.
type Questions []*Question

func (open Questions) Error() string {
	var lines []string
	for _, q := range open {
		lines = append(lines, q.Error())
	}
	return strings.Join(lines, "\n")
}

// add takes an error that is a question, unless one is open for the same flag, and returns any other error.
func (open *Questions) add(err error) error {
	var q *Question
	if !errors.As(err, &q) || len(q.Answers) == 0 {
		return err
	}
	if !open.asksFor(q.Answers[0].Flag) {
		*open = append(*open, &Question{err, q.Answers})
	}
	return nil
}

func (open Questions) asksFor(flag string) bool {
	return slices.ContainsFunc(open, func(q *Question) bool { return q.Answers[0].Flag == flag })
}

// or returns the open questions, and err among them if it is one. Any other err may come of a wrong
// assumption, so it is returned only if no question is open.
func (open Questions) or(err error) error {
	if err = open.add(err); len(open) > 0 {
		return open
	}
	return err
}
