// Package format runs the templates of LogQL's line_format and label_format.
//
// They are Go's text templates, but come from users and run on every node. So they
// have no loops or calls, and all the text that one makes for a line is bounded.
package format

import (
	"errors"
	"fmt"
	"slices"
	"text/template"
	"text/template/parse"

	"github.com/shardlight/shardlight/internal/model/line"
)

// maxTemplateBytes bounds a template, and maxWorkBytes the text that its functions make for one line.
const maxTemplateBytes, maxWorkBytes = 4096, 4 * line.MaxLineBytes

// ErrTooLong reports that a template made too much text.
var ErrTooLong = errors.New("the template's text is too long")

// builtins are those of Go's own functions that make no text.
var builtins = []string{"and", "or", "not", "eq", "ne", "lt", "le", "gt", "ge", "len"}

// Template is for one goroutine at a time.
type Template struct {
	// Labels are those that it reads.
	Labels []string

	parsed    *template.Template
	functions template.FuncMap
	size      int
	message   string
	work      int
	out       boundedBuffer
}

// Parse returns an error for a template that is malformed, or that uses what is not supported.
func Parse(text string) (*Template, error) {
	if len(text) > maxTemplateBytes {
		return nil, fmt.Errorf("a template may be %d bytes long", maxTemplateBytes)
	}
	t := &Template{size: len(text)}
	t.functions = t.newFunctions()
	tree, trees := parse.New("format"), map[string]*parse.Tree{}
	tree.Mode = parse.SkipFuncCheck
	if _, err := tree.Parse(text, "", "", trees); err != nil {
		return nil, err
	}
	err := t.check(tree.Root)
	if err == nil {
		t.parsed, err = template.New("format").Option("missingkey=zero").Funcs(t.functions).AddParseTree("format", tree)
	}
	return t, err
}

// check also lists the Labels.
func (t *Template) check(nodes ...parse.Node) (err error) {
	for _, node := range nodes {
		switch n := node.(type) {
		case *parse.TextNode, *parse.StringNode, *parse.NumberNode, *parse.BoolNode:
		case *parse.ListNode:
			if n != nil {
				err = t.check(n.Nodes...)
			}
		case *parse.ActionNode:
			err = t.check(n.Pipe)
		case *parse.IfNode:
			err = t.check(n.Pipe, n.List, n.ElseList)
		case *parse.PipeNode:
			for _, command := range n.Cmds {
				err = errors.Join(err, t.check(command.Args...))
			}
		case *parse.FieldNode:
			t.Labels = append(t.Labels, n.Ident[0])
		case *parse.VariableNode:
			if n.Ident[0] == "$" {
				err = errors.New("$ is not supported in a template: write .label")
			}
		case *parse.IdentifierNode:
			if t.functions[n.Ident] == nil && !slices.Contains(builtins, n.Ident) {
				err = fmt.Errorf("the template function %s is not supported", n.Ident)
			}
		default:
			err = fmt.Errorf("%.40q is not supported in a template", node.String())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Run fills in the template for a line. work is about the number of bytes that it handled.
func (t *Template) Run(message string, labels map[string]string) (text string, work int, err error) {
	t.message, t.work, t.out = message, 0, t.out[:0]
	err = t.parsed.Execute(&t.out, labels)
	const stepCost = 32
	text = string(t.out)
	t.message = ""
	if cap(t.out) > maxTemplateBytes { // A query may have hundreds of templates.
		t.out = nil
	}
	return text, t.work + len(text) + t.size*stepCost, err
}

type boundedBuffer []byte

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if len(*b)+len(p) > line.MaxLineBytes {
		return 0, ErrTooLong
	}
	*b = append(*b, p...)
	return len(p), nil
}

// spend comes before a function makes up to so many bytes. Package template turns its panic into an error.
func (t *Template) spend(bytes int) {
	t.work += min(max(bytes, 0), maxWorkBytes+1)
	if t.work > maxWorkBytes {
		panic(ErrTooLong)
	}
}
