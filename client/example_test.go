package client_test

import (
	"context"
	"fmt"
	"log"
	"runtime"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// This prints the peak of each site's total in each of the last 24 hours. Without Then it would be the mean.
func ExampleClient_Query() {
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7700", "http://127.0.0.1:7701"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	to := time.Now().Truncate(time.Hour)
	answer, err := c.Query(context.Background(), client.Query{
		Metric: "running_jobs", From: to.Add(-24 * time.Hour).UnixMilli(), To: to.UnixMilli(),
		Step: client.Hour, By: []string{"site"}, Then: "max",
	})
	if err != nil {
		log.Print(err)
		return
	}
	for _, s := range answer.Series {
		for hour, missing := range s.Missing {
			if missing == 0 {
				fmt.Println(s.Labels["site"], hour, s.Observed[hour])
			} else {
				fmt.Println(s.Labels["site"], hour, "between", s.Lower[hour], "and", s.Upper[hour],
					"with a coverage of", s.Coverage[hour])
			}
		}
	}
}

func ExampleProducer() {
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7700", "http://127.0.0.1:7701"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	producer := c.NewProducer(client.ProducerConfig{Trouble: func(err error) { log.Print(err) }})
	sources, err := producer.Declare(ctx, client.Machine{
		Name: "app1", Site: "ayr",
		Streams: map[string]client.Stream{"goroutines": {Period: client.Second, Min: new(client.Float(0))}},
	})
	if err == nil {
		err = sources["goroutines"].Sample(ctx, func(context.Context) (float64, error) { return float64(runtime.NumGoroutine()), nil })
	}
	log.Print("stopped sampling: ", err)

	closing, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if err := producer.Close(closing); err != nil {
		log.Print(err)
	}
}
