"""What the scripts share: real nodes as processes, load, slow links and the verdict."""
