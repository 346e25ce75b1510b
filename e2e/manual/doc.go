// Package manual holds a test for each procedure of the manual. Nodes are processes, and commands go through a shell.
// A test quotes the commands that it takes from the manual, and fails if the page has them no longer.
// The archive holds readings and a gap throughout, and every running node must show exactly those afterwards.
// Other tests run every example that has a prompt, and check what the pages link to and name.
package manual
