# 200 million files on separate machines

## Question

One machine walks 50 million files at 921,000 per second, with its repository in memory. 200 million need about 60 GB in a store, and their tables exceed what one receiver
keeps decoded. How fast is the initial sync over a real network and S3, does compaction keep up, and is the lab workload's age then higher than on 10 million files?
