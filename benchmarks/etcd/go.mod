module github.com/hollowbrook/hollowbrook/benchmarks/etcd

go 1.26.8

replace github.com/hollowbrook/hollowbrook => ../..
