from weightline.cli import main

main()
