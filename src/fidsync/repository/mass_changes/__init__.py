"""Detection of subtrees in which most files were deleted or overwritten."""
