// Package slowlink tests the scheduler on real sockets whose uploads take longer than a request timeout.
package slowlink
