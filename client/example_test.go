package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

func ExampleClient_SearchAll() {
	c, err := client.New(client.Config{URLs: []string{client.DefaultURL}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	lines, summary, err := c.SearchAll(context.Background(), client.SearchRequest{Query: "level:error 88-4123", Newest: 500})
	if err != nil {
		log.Fatal(err)
	}
	for _, line := range lines {
		fmt.Println(line.Time, line.Fields["host"], line.Message)
	}
	if summary.Status != api.Complete {
		fmt.Println("the answer is", summary.Status, summary.Missing)
	}
}
