package footprint

func preferHugePages(int64) {}
