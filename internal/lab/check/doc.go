// Package check tests a running archive from the outside. Its packages follow the steps:
// drive plays producers and askers, record keeps what they saw, and judge holds that
// against the promises. None of them uses the archive's own arithmetic.
package check
