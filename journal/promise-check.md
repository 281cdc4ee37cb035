# An independent check of the guarantees
