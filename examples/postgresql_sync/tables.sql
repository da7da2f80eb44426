CREATE TABLE seller (id integer PRIMARY KEY, name text NOT NULL);
CREATE TABLE listing (
  id integer PRIMARY KEY,
  seller_id integer NOT NULL REFERENCES seller,
  title text NOT NULL,
  category text NOT NULL,
  price integer NOT NULL,
  stock integer NOT NULL,
  attributes jsonb
);

INSERT INTO seller SELECT id, 'Seller ' || id FROM generate_series(0, 9) AS id;
INSERT INTO listing
SELECT id, id % 10, (ARRAY['Running shoes', 'Desk lamp'])[id % 2 + 1], (ARRAY['shoes', 'lamps'])[id % 2 + 1], id, 5
FROM generate_series(1, 1000) AS id;
