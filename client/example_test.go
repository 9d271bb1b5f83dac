package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tallow-arcade/picket/client"
)

// A purchase, against `picket dev`.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, []string{"127.0.0.1:7000"}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	buy := client.NewTxn().
		Require(client.Value("{p:42}:wallet").AtLeast(300)).
		DecrBy("{p:42}:wallet", 300).
		HIncrBy("{p:42}:inventory", "sword", 1)

	switch replies, err := c.Commit(ctx, buy); {
	case err == nil:
		fmt.Println("bought; coins left:", replies[1].Int())
	case errors.Is(err, client.ErrRefused):
		fmt.Println("not enough coins")
	case errors.Is(err, client.ErrInDoubt):
		fmt.Println("no answer in time; commit it again later with ID", buy.ID())
	default:
		fmt.Println("not bought:", err)
	}
}

// Player 42 buys a sword from player 7.
func ExampleClient_Transfer() {
	ctx := context.Background()
	c, err := client.Dial(ctx, []string{"127.0.0.1:7000"}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	swap := client.NewTransfer("{p:42}").
		Give("{p:42}:wallet", "{p:7}:wallet", 300).
		GiveField("{p:7}:inventory", "{p:42}:inventory", "sword", 1)

	switch err := c.Transfer(ctx, swap); {
	case err == nil:
		fmt.Println("traded")
	case errors.Is(err, client.ErrRefused):
		fmt.Println("both have what they had before:", err)
	case errors.Is(err, client.ErrInDoubt):
		fmt.Println("if it has begun, Picket will finish it; ask for the Outcome of", swap.ID())
	default:
		fmt.Println("not traded:", err)
	}
}

func ExampleDial_tls() {
	ca, err := os.ReadFile("ca.crt")
	if err != nil {
		log.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)

	c, err := client.Dial(context.Background(), []string{"n1.example.com:7000", "n2.example.com:7000"}, client.Options{
		TLS:      &tls.Config{RootCAs: roots},
		Username: "shop",
		Password: os.Getenv("SHOP_PASSWORD"),
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

// An app store may deliver a receipt many times, to any server, months apart.
// With the receipt as the request ID, the player is credited once.
func ExampleNewTxnWithID() {
	credit := func(ctx context.Context, c *client.Client, receipt string) error {
		_, err := c.Commit(ctx, client.NewTxnWithID("receipt:"+receipt).IncrBy("{p:42}:wallet", 500))
		return err
	}
	_ = credit
}

// With several conditions, the error says which one did not hold.
func ExampleRefusedError() {
	buyPass := func(ctx context.Context, c *client.Client) {
		_, err := c.Commit(ctx, client.NewTxn().
			Require(client.LacksMember("{p:42}:entitlements", "season-9")).
			Require(client.Value("{p:42}:wallet").AtLeast(900)).
			DecrBy("{p:42}:wallet", 900).
			SAdd("{p:42}:entitlements", "season-9"))
		if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
			fmt.Println([]string{"already owned", "not enough coins"}[refusal.Step])
		}
	}
	_ = buyPass
}
