package importer

import "fmt"

// Question is the error of an import that needs a fact which the files neither state nor prove.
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
