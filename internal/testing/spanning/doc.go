// Package spanning holds only tests, of reads that span several real clusters.
// Their oracle is one more cluster, which holds the lines of them all.
package spanning
