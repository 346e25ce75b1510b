package wire

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Codes of an [Error] or a [Refusal].
const (
	CodeInvalid       = "invalid"
	CodeUnauthorized  = "unauthorized"
	CodeForbidden     = "forbidden"
	CodeNotFound      = "not_found"
	CodeNoMatch       = "no_match"
	CodeUnknownSource = "unknown_source"
	CodeConflict      = "conflict"
	CodeBackdated     = "backdated"
	CodeUnconfirmed   = "unconfirmed"
	CodeFuture        = "future"
	CodeExpired       = "expired"
	CodeTooLarge      = "too_large"
	CodeOverloaded    = "overloaded"
	CodeUnavailable   = "unavailable"
	CodeInternal      = "internal"

	// CodeUnknownOutcome says that a change may have taken effect, or may do so yet.
	CodeUnknownOutcome = "unknown_outcome"
)

// Error is a request that the archive turned down. Its message names the cause
// and the remedy.
type Error struct {
	// Status is the HTTP status.
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// RetryAfter is how long the archive asks to be left alone, if it says.
	RetryAfter time.Duration `json:"-"`
}

// ErrorBody is the JSON document that carries an [Error].
type ErrorBody struct {
	Error *Error `json:"error"`
}

// Errorf returns an [Error] with a formatted message.
func Errorf(status int, code, format string, args ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

// Invalidf returns the [Error] for a malformed request.
func Invalidf(format string, args ...any) *Error {
	return Errorf(http.StatusBadRequest, CodeInvalid, format, args...)
}

// TooLargef returns the [Error] for a request that is over a limit.
func TooLargef(format string, args ...any) *Error {
	return Errorf(http.StatusRequestEntityTooLarge, CodeTooLarge, format, args...)
}

// Overloadedf returns the [Error] for a request that must wait a second and come again.
func Overloadedf(format string, args ...any) *Error {
	return Errorf(http.StatusTooManyRequests, CodeOverloaded, format, args...).retryable()
}

// Unavailablef returns the [Error] for a request that another node may take, or this one later.
func Unavailablef(format string, args ...any) *Error {
	return Errorf(http.StatusServiceUnavailable, CodeUnavailable, format, args...).retryable()
}

// UnknownOutcomef returns the [Error] for a change that was neither acknowledged nor refused. The message gives the cause.
func UnknownOutcomef(format string, args ...any) *Error {
	return Errorf(http.StatusServiceUnavailable, CodeUnknownOutcome,
		"the change may have taken effect, or may yet, so send it again or override it: "+format, args...).retryable()
}

func (e *Error) retryable() *Error {
	e.RetryAfter = time.Second
	return e
}

// Error returns the message, followed by the code.
func (e *Error) Error() string { return e.Message + " (" + e.Code + ")" }

// Temporary reports whether the same request may succeed if it is sent again.
func (e *Error) Temporary() bool {
	switch e.Status {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// HasCode reports whether err is or wraps an [Error] with the given code.
func HasCode(err error, code string) bool {
	var e *Error
	return errors.As(err, &e) && e.Code == code
}
