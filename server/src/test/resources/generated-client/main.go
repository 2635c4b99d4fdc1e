// Uses the client that is generated from openapi.json, and prints what it gets.
package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"

	api "example.com/gridfold/client"
)

func must[T any](reply T, _ *http.Response, err error) T {
	if err != nil {
		panic(err)
	}
	return reply
}

func main() {
	settings := api.NewConfiguration()
	settings.Servers = api.ServerConfigurations{{URL: os.Args[1]}}
	node, c := api.NewAPIClient(settings).DefaultAPI, context.Background()

	rows := []api.Reading{
		*api.NewReading("crane", "2027-01-05T07:00:00.125Z", 53.5461237, 9.9661234, 33554433.25),
		*api.NewReading("barge", "2027-01-05T07:01:00Z", 53.54, 9.97, 0.5),
	}
	fmt.Println("accepted", must(node.Write(c, "load").Reading(rows).Execute()).GetAccepted())

	window := must(node.Aggregate(c, "load").Execute()).Windows[0]
	fmt.Printf("sum %.2f max %.2f\n", window.Sum, window.GetMax())
	empty := must(node.Aggregate(c, "load").From("now-1m").Execute()).Windows[0]
	fmt.Println("empty", empty.Count, empty.Avg.Get())

	grid := node.Grid(c, "load").Bbox("9,53,10,54").Cols(1).Rows(1)
	fmt.Printf("cell %.2f\n", must(grid.Execute()).Cells[0].Sum)
	feature := must(grid.Format("geojson").Execute()).Features[0]
	fmt.Printf("%s %.2f\n", feature.Geometry.Type, feature.Properties.Sum)

	fmt.Print(must(node.Export(c, "load").To("2027-01-05T07:00:01Z").Execute()))
	backup := must(node.Backup(c).Execute())
	defer os.Remove(backup.Name())
	io.CopyN(os.Stdout, backup, 16)
	fmt.Println("dataset", must(node.Datasets(c).Execute()).Datasets[0].Name)
	must(node.Status(c).Execute())
	must(node.DeleteDataset(c, "load").Execute())
}
