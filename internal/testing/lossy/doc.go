// Package lossy makes a test's connection lose what is sent to it. It works only on Linux.
package lossy
