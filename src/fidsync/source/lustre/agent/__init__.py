"""The process that runs on Lustre nodes. It imports none of the columnar libraries."""
